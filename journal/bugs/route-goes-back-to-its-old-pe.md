# The slower border sent packets back to a PE that a route had left

Bug XD3. Fixed. Effect: routing.

**Found by** an independent test of the borders' fixes, XD3.

**How it showed.** Two PEs shared an RD, and a route passed from one to the other with the same attributes. When the slower border sent the first PE's copy, all flows went back there.

**Cause.** Copies that differed only in their next hops' addresses counted as equal, to allow for reflectors that put their own there. So a change of PE was no change.

**Fix.** One border's copies are compared exactly. The two borders' may differ in the next hop only if the sender's own has not moved, neither lags in the RD, and, for a new copy, the other owes no withdrawal.
Comparing ORIGINATOR_IDs was considered, but routers that pass a route on from another AS each give their own.

**Test.** `AnyNextHops` in `tests/routing/border_pair_test.cc` plays its random orders with one PE, changing PEs, and reflectors as next hops; `tests/interop/test_route_goes_back_to_its_old_pe.py`.

**Cost.** Where the reflectors are the next hops, a lagging border's copy takes its share of the packets 10 s late.
