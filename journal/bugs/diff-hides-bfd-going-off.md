# `perch diff` showed BFD going off as it showed a return to its defaults

Bug CN4. Fixed. Effect: status.

**Found by** an independent test of clients and connectors, CN4.

**How it showed.** Changes with different effects had one diff: BFD or router advertisements off or at their defaults, a new
RPKI cache first or last, and `families: []` over a template or no change.

**Cause.** An object's coming or going had a line only if it had no keys, and an empty list's never. A new item's place was
shown only for `terms`.

**Tried.** A line for every object that comes or goes was considered. Most, such as `limits`, are merely left out at their
defaults, so it would say nothing.

**Fix.** `bfd` and `router_advertisements` get a line `{}` whenever they come or go, and an empty list a line `[]`. The order
is shown for a new item of `rpki_caches`, `via` and `prepend` too.

**Test.** `Diff.TellsBfdGoingOffFromAReturnToItsDefaults`, `Diff.ShowsWhereANewAsIsPrepended` and
`tests/interop/test_diff_hides_bfd_going_off.py`.

**Cost.** Such diffs have one more line.
