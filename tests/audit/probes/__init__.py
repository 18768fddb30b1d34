"""Promises that no record shows, each tried once on a site of real processes. See tests/audit/README.md."""
