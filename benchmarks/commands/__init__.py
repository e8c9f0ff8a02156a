"""What each command costs, and how that grows with the numbers of nodes and arrays."""
