# A revision's export rules are applied to routes imported under the last one

Bug RT6. Fixed. Effect: routing.

**Found by** an independent test of routing, RT6.

**How it showed.** One apply renumbered a `site_of_origin`, or a community that an import policy adds and an export policy matches. Both configs send the same. Yet all forbidden routes were announced and withdrawn, or all wanted ones withdrawn and announced, and packets were lost.

**Cause.** The walk that imports routes again and the sweep that brings in a new view ran independently. Whichever led paired one revision's tags with the other's rules.

**Fix.** The sweep stops at a prefix whose paths the walk has yet to change. Ahead of the sweep, a change that one view would send and the other would not waits in the backlog, from which the sweep takes it. Nothing new is saved.

**Not chosen.** To send a peer nothing until the walk has ended would delay withdrawals, and so need a timer.

**What it does not cover.** By reading, a session that comes up during the walk is sent its first table at once, old tags included. And where both views send a route, it can have the old view's edits of the new tag until the sweep comes.
[Two applies in quick succession](two-revisions-leak-routes.md) needed a fix of their own.

[One rule](../take-away-first.md) has since replaced this fix, and covers those cases.

**Test.** `tests/interop/test_half_applied_revision.py`.

**Cost.** A sweep that runs during a walk puts each path through the import policy once more, and is no faster than the walk.
