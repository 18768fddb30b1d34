# Taking `bfd` off a neighbour reset its session with BIRD and FRR

Bug KN69. Fixed. Effect: routing.

**Found by** a review of what had only been documented, KN69 (V22).

**How it showed.** Both routers ended the BGP session within a millisecond of our AdminDown.

**Cause.** They take AdminDown for a failure, against RFC 5882, and silence too.

**Fix.** A BFD session that nothing uses any more stays up while BGP with that router is Established, at 255 x 1 s, which no move or failover outlasts. Its failure ends nothing here. AdminDown is said when either session next goes down.

**Test.** `BfdUsers.AdminDownWaitsForTheEndOfTheBgpSession`, and `tests/interop/test_bfd_removal_resets.py`.

**Cost.** A packet a second each way until the router stops its BFD. If it never does, and both hosts are lost, the new sandbox does not know of the session: the router's BFD then times out 255 s later, and may reset BGP once.
