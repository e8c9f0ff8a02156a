"""SQL queries, updates and deletes that run on the nodes that hold the rows."""
