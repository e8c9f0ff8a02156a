"""Benchmarks that compare Shardwire with Arrow Flight and MPI."""
