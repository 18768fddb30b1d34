"""Holds Perch to its documents from outside. Shares no code with Perch, its lab or its other tests; see tests/audit/README.md."""
