# After a recovery, a customer takes back a route target that another tenant now has on other vendors' PEs

Bug KN111. Fixed. Effect: isolation.

**Found by** a reading of [the project's allowances](../allowances-against-the-promises.md), KN111.

**How it showed.** A backup has a bank with an `external` VPN. In the writes that are then lost, the bank is deleted and a florist gets its target. The restore starts the bank at once. By reading, it then exchanges routes with the florist's offices on other PEs, which know no tenants.

**Cause.** The gates tell a new era which labels the lost writes gave out, but not which targets.

**Considered.** A hold of 120 s, which is no use, as the other PE keeps the target for good. Keeping every restored `external` customer down that no gate is serving until an operator lets it start; after a loss of power that is all of them.

Having the gates tell the targets. That needs a gate that has survived, and comes too late for a customer that is running.

**Fix.** The lost writes can no longer have given the target away. A target that a customer has given up is retired, as its label is, and an `external` VPN of a stranger is refused it. So no witness is needed, and no restored customer waits.
A VPN that still has a customer of the former user's tenant, or of one of its partners, may grow: a restore then only undoes a partner's removal. The site remembers the targets of 10,000 customers.

It goes by `vpn.external`, the only sign that a VPN has offices on other PEs, so set that with direct peering too. Targets that 0.2.1 had already let go are not known. [Two cases were left, and changed these rules.](retired-target-reaches-other-pes.md)

**Test.** `NoWriteThatEtcdMayLoseGivesABackupsTargetToAnotherExternalVpn` in `tests/controller/holds_test.cc`. It replaces a test that gave the target away, which is now refused.

**Cost.** One more record in etcd for each customer that has given up a target. The buyer of an `external` VPN must renumber its other PEs.
