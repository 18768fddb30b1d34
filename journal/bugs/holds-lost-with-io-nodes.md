# A lost customer's label and route targets were not held if its I/O nodes had restarted too

Bug H3. Fixed. Effect: isolation.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With scripted nodes: as [H2](holds-of-lost-customers.md), but with every I/O node restarted between the
customer's deletion and the restore, all within 5 minutes.

**Cause.** Then no disk and no process of the site knows what that customer had.

**Fix.** The leader notices that it cannot know: an awaited I/O node is fenced, or one has a process that the disk or the backup does not name, and
that is less than 300 s old. It then holds every target for 120 s, and every label for 300 s, whose last user it does not know
(`Vacated::hold_unknown`). A new customer that has one is stored, and starts when the time is over. Those that follow from a new
id are free at once, and so are those that a stored customer or a known hold accounts for. A running customer is refused a target
that is in doubt. What the stored config itself gives back is [A13](restored-label-that-was-passed-on.md).

**Test.** `tests/controller/shared_targets_test.cc`: `HoldsAfterARestore.CoverALostCustomerWhoseIoNodes*` and
`CoverACustomerThatIsCreatedBeforeTheRestartIsKnown`; as controls `DelayNothing*`.

**Cost.** Availability: after such a loss a new customer with a hand-written target waits up to 120 s, and one with a hand-written
label 300 s, counted from the end of the era's gathering or from a later election. A complete report has the age of its process, and a backup may have a hold with the id 4294967295.

**Since then.** [Routes name their tenant](../tenant-marks.md), and targets are no longer held after lost writes. Labels still are.
