# Upgrading the controller shrank the outage of a customer that had lost both hosts

Bug RF4. Fixed. Effect: status.

**Found by** an independent test of recent fixes, RF4.

**How it showed.** Under 0.2.0 an owner and its shadow were killed. The incident's outage was about 200 ms before the upgrade, and 30 ms after it.

**Cause.** `Incidents::replay` skipped a `recovered` event of a customer that had failed over, and so kept only the failover's length.

**Fix.** It keeps the longer of the two, as that release does.

**Test.** `Incident.OfTheLastReleaseKeepsAnOutageThatWasLongerThanItsFailover`, and `tests/interop/test_upgrade_keeps_an_outage.py`.

**Cost.** None. [A dead switch's incident](upgrade-forgets-an-incident.md) is still lost in that upgrade if its customer has since lost both hosts: 0.2.0 did not store its sessions, and no sandbox is left to repeat them.
