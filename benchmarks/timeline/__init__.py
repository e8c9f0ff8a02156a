"""Where a pull's time goes on each host."""
