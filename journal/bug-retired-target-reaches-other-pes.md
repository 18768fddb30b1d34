# A deleted customer's route target can still go to a stranger with offices on other vendors' PEs

Bug KN111b. Open. Effect: isolation.

**Found by** an independent test of the fix of [KN111](bug-restored-target-meets-other-pes.md). It is what that left.

**How it shows.** A backup has a bank. In the writes that are then lost, the bank is deleted and a florist gets its target. After the restore, the bank exchanges routes with the florist's offices on other PEs. The florist is given the target in two cases:

- It needs no `vpn.external`, as a reflector has `vpns: all`. By reading, direct peering is the same.
- A partner of the bank still has the target, and now names the florist. The bank never did.

**Cause.** The refusal goes by `vpn.external` alone, and lets a VPN grow that has a former partner in it.

**Considered, not tried.** In a site that sends all its VPNs to a reflector, taking every customer for `external`. No target could then be used again there. Refusing the second case too would make a shared service renumber whenever a partner leaves.

**Until it is fixed.** Take such a target out of the backup before you restore it.

**Test.** `test_a_restored_bank_meets_no_office_of_the_targets_next_user` in `tests/interop/test_retired_targets.py`.
