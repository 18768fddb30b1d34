# If gate and owner stall and only the owner returns, the outage is recorded as a short failover

Bug PT3. Open. Effect: status.

**Found by** an independent test of patching, PT3.

**How it showed.** Both were paused for 6 s, and over 500 packets were lost. `perch incidents` said `is_down 6.0s` meanwhile, and `failed_over 122.9ms` afterwards.

**Cause,** by reading. Since [the fix for ZD1](bug-partition-is-recorded-as-an-outage.md), silence opens no outage. Only the new gate's figure is left (`controller/site/takeovers.cc`), which seems to begin when the owner wakes. [ZD7](bug-common-stall-leaves-no-incident.md) has the same root.

**Until it is fixed.** Compare a failover with the silent nodes in `perch events`.

**Test.** `tests/interop/test_common_stall_leaves_no_incident.py`. No fix has been tried.
