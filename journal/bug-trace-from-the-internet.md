# `perch trace` says that a packet from the Internet is forwarded to a private address

Bug GD20. Open. Effect: status.

**Found by** an independent test of the guards, GD20.

**How it showed.** `perch trace` said `forwarded` of a packet from the Internet to a private address. None of 10 arrived.

**Cause.** The trace always gives its packet the VPN's label.

**Until it is fixed.** Do not trace packets from the Internet.

**Test.** `tests/interop/test_trace_from_the_internet.py`. No fix has been tried.
