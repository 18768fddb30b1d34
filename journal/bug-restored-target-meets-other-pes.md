# After a recovery, a customer takes back a route target that another tenant now has on other vendors' PEs

Bug KN111. Open. Effect: isolation.

**Found by** a reading of [the project's allowances](allowances-against-the-promises.md), KN111.

**How it shows.** A backup has a bank with an `external` VPN. In the writes that are then lost, the bank is deleted and a florist gets its target. The restore starts the bank at once. By reading, it then exchanges routes with the florist's offices on other PEs, which know no tenants.

**Cause.** The gates tell a new era which labels the lost writes gave out, but not which targets.

**Considered, not tried.** A hold of 120 s, which is no use, as the other PE keeps the target for good. Keeping every restored `external` customer down that no gate is serving until an operator lets it start; after a loss of power that is all of them.

**Until it is fixed.** Take such a target out of the backup before you restore it.

**Test.** `Holds.AnExternalVpnDoesNotComeBackToATargetThatLostWritesGaveAway`, which shows only that the bank starts.
