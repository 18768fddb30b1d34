# The lab convicts a slow host of a route change that was last seen unread

Bug L9. Fixed. Effect: tests.

**Found by** the project's own tests.

**How it showed.** `slow-hosts-graceful.yaml` reported misdelivered packets within a customer, on a machine that ran much else: in 9 runs of 12, with two or three of them on four cores.

**Cause.** What [L7's fix](slow-hosts.md) left. Once all of a customer's routes are changing, its peers send only keepalives, 3 s apart. A change fell due 2 s after the last acknowledgement that showed it unread, so before the next one could. In each of the nine first violations, no acknowledgement had yet shown the change as read.

**Fix.** If a sandbox is over 2 s behind, a change is not due before an acknowledgement shows it read. To wait only for the next keepalive was tried first, and still failed 4 runs of 12. The limits of 9 s without reading and of 120 s stay, and a sandbox that is less behind is judged as before. On cores that sanitized tests filled as well, 10 runs of 24 still failed. In four of the five that were traced the limit of 9 s had run out. That was Perch's fault: [L10](failed-handover-starves-the-host.md).

**Test.** `tests/lab/checker_test.cc`: `OfASandboxThatIsFarBehindAreDueWhenSeenReadOrWhenItReadsNoMore`.

**Cost.** Such a sandbox's changes are judged from the first acknowledgement that shows them read, if that is later than before.
