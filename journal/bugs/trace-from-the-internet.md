# `perch trace` said that a packet from the Internet is forwarded to a private address

Bug GD20. Fixed. Effect: status.

**Found by** an independent test of the guards, GD20.

**How it showed.** `perch trace` said `forwarded` of a packet from the Internet to a private address. None of 10 arrived.

**Cause.** The trace always gave its packet the VPN's label.

**Fix.** It takes the public label if the route back to the source is the Internet's.

**Test.** `tests/interop/test_trace_from_the_internet.py`.

**Cost.** None.
