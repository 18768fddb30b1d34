# A patch's report left resets out, or blamed the wrong party

Bug OP8. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, OP8.

**How it showed.** The report of a resumed patch lacked the reset that had stopped it. An operator's resets were called the routers'. After one reset that was allowed, a router's own stopped the patch.

**Cause.** The report lived only in memory. And all of a customer's resets were judged together, by whether any had been unexplained since the patch began.

**Fix.** The report is kept in the patch's log. [Each reset is judged by itself](patch-misses-resets.md), and operators have a line of their own.

**Tests.** `tests/cli/test_patch_promises.py`; `tests/interop/test_closing_report.py`.

**Cost.** The log has a new kind of line, so an earlier `perch` cannot resume this one's patch.
