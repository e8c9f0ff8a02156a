"""Clusters that last for one batch job."""
