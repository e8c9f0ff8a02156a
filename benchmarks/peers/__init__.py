"""The peer systems: Arrow Flight and MPI transfers of the same slices."""
