# When IPv6 is taken off a circuit, its hosts keep their addresses for 30 days

Bug CT20, PB6. Open. Effect: routing.

**Found by** an independent test of the circuits, CT20, and an independent test of other routers' faults, PB6.

**How it showed.** After a circuit's last IPv6 subnet was removed, a host's address stayed preferred for a week.

**Cause.** Former prefixes are advertised only from an address that the circuit still has.

**Until it is fixed.** Replace the subnet with another first, and then remove that.

**Test.** `tests/interop/test_last_subnet_is_not_taken_back.py`. No fix has been tried.
