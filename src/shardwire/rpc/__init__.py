"""Authenticated request and response calls on the control and data ports."""
