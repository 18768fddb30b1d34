# Routes that 0.2.0 has sent stay open to strangers after a live upgrade

Bug ZB3. Open. Effect: isolation.

**Found by** an independent test of the fixes for [many partners](bug-ninth-partner-admits-strangers.md) and [public prefixes](bug-api-gives-away-another-sites-prefix.md), ZB3.

**How it showed.** After two sites were upgraded node by node, a stranger still got the route of a bank with nine partners, and was still given half of an announced public prefix.

**Cause.** Sessions outlive the upgrade, and nothing sends the old routes again with their new marks.

**Until it is fixed.** After the upgrade, run `perch clear --soft-out` on the backbone sessions of each customer that has `public_prefixes` or over eight partners.

**Test.** `tests/interop/test_upgrade_keeps_the_old_marks.py`. No fix has been tried. A sandbox could save a version of its marks, and send its routes again if it resumes with none.
