# A change that was never stored made the hosts drop their RPKI data

Bug GD14. Fixed. Effect: routing.

**Found by** an independent test of the guards, GD14, after a review of the design, DR15.

**How it showed.** With the cache down, a cut-off leader was sent a site without `rpki_caches`. The request failed, but all hosts lost their
data, and a forged route was passed on.

**Cause.** The leader's greeting was filled from the site in its memory.

**Fix.** `Cell::committed` has the site as etcd is known to have it. The caches, the recovery budget, the gates' leases and the reserves go
by that. A border's list of clients goes by their committed config.

**Test.** `UncommittedChange.ReachesNoHost` in `tests/controller/uncommitted_test.cc`;
`tests/interop/test_unstored_change_drops_rpki_data.py`.

**Cost.** Nodes hear of those settings one commit later.
