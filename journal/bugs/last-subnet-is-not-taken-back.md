# When IPv6 is taken off a circuit, its hosts keep their addresses for 30 days

Bug CT20, PB6. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT20, and an independent test of other routers' faults, PB6.

**How it showed.** After a circuit's last IPv6 subnet was removed, a host's address stayed preferred for a week.

**Cause.** Former prefixes are advertised only from an address that the circuit still has.

**Fix.** The advertisements that end a router take back its former subnets too. Removed DNS servers get a lifetime of zero.

**Test.** `RouterAdvertisements.TakeBackTheLastSubnetAndTheDnsServers`, and `tests/interop/test_last_subnet_is_not_taken_back.py`.

**Cost.** A new field in a sandbox's state, for which the last release refuses it in the 6 s after a DNS server was removed.
