"""Streaming readers and writers for Parquet, Arrow IPC and CSV files."""
