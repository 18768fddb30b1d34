# The audit of release 0.2.0

Topic: runs. What the audit was taught for gates' tables, borders, EVPN, two builds and racks, and every run of it.

[The audit's README](../tests/audit/README.md) has the episodes and the checks.
