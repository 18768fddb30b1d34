# A deleted customer's route target can still go to a stranger with offices on other vendors' PEs

Bug KN111b. Fixed. Effect: isolation.

**Found by** an independent test of the fix of [KN111](restored-target-meets-other-pes.md). It is what that left.

**How it showed.** A backup has a bank. In the writes that are then lost, the bank is deleted and a florist gets its target. After the restore, the bank exchanges routes with the florist's offices on other PEs. The florist is given the target in two cases:

- It needs no `vpn.external`, as a reflector has `vpns: all`. By reading, direct peering is the same.
- A partner of the bank still has the target, and now names the florist. The bank never did.

**Cause.** The refusal goes by `vpn.external` alone, and lets a VPN grow that has a former partner in it.

**Considered.** Keeping a restored customer down if no gate is serving it. That needs a gate that has survived, and after a loss of power it keeps all down.

**Fix.** In a site whose reflectors have every VPN, every customer counts as `external`. And only the former user's tenant, or one that it had named, takes its target, whoever else still has that.

**Test.** `test_a_restored_bank_meets_no_office_of_the_targets_next_user` in `tests/interop/test_retired_targets.py`, and `AnExternalVpnThatAPartnerHasLeftGrowsOnlyByThoseThatItHadNamed` in `tests/controller/holds_test.cc`, which replaces a test of the second case.

**Cost.** Such a site uses no target again for a stranger, and there are four billion. A service's next partner needs a target of its own, unless the one that left had named it; the others keep theirs.
