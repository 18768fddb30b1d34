"""Holds a record against the promises. It looks at nothing else. verdict.py lists the checks."""
