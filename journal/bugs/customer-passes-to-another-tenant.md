# An apply that gave a customer to another tenant let each tenant get the other's packets and routes

Bug LC1, LC2, LC3, VF1, VF5, VG1, VG2, VG3. Fixed. Effect: isolation.

**Found by** an independent test of customers' life cycles, LC1, LC2 and LC3. An independent test of the first fix found VF1, VF5 and [VF2](sale-with-the-tenant-last.md), and one of the second VG1 to VG3.

**How it showed.** One apply gave a customer another `tenant`, route target and circuit. With the former tenant's head office paused, 850 of its packets reached the new circuit, the last 4.1 s after "in effect".
With no fault and large tables, 151 packets went the other way, and the new tenant's router was sent 82,457 of the former one's routes.
If the customer was deleted first and applied again with its old `identity`, it got its label back under the new tenant, and 341 packets with it (LC3).

**Cause.** A sandbox keeps its label and its known PEs through a change, and loses routes only with a walk of its table. That is right for one party, and nothing asked whether it was still the same.
A deleted customer's label and held targets went to any customer of its name.

| considered | why not |
| --- | --- |
| refusing every change of tenant with one of targets | A merger does that safely, as its circuits stay. |
| refusing whenever tenant, targets and circuits all differ | Built first. It refused a harmless rollback (VF1), and missed a circuit that was only enabled and a customer in no VPN. |
| telling a namesake by the apply that creates it | Built first. It took the target in a second apply (VF5). |
| counting an enabled circuit as new for the 120 s | Built second. `perch enable` was refused after a merger (VG1). |
| judging the undoing of the latest revision too | Built second. A lapsed trial of a harmless change reset the customer (VG2). |
| letting a restore add a circuit in the 120 s | Built second. It leaked as the apply would (VG3). |
| making the customer anew at any such apply | It would reset every session, unasked, and change the identity. |

**Fix.** A change of tenant is refused if a circuit comes into service and another, or a target, goes, and `restore --replace` makes the customer anew. The latest revision is undone in place. While it holds a target that it gave up under another tenant, it gets no new circuit.
A namesake of another tenant has a deleted customer's label or held targets only by a restore or a rollback.

All of that has since given way to [one rule](../tenant-is-identity.md).

**Test.** `SoldCustomer` in `tests/controller/tenants_test.cc`.

**Cost.** A rollback over both a renamed tenant and a replaced circuit is refused too. Such a change takes a deletion first, or two applies 120 s apart. Perch cannot see a circuit that keeps its VNI and is wired to another party.
A backup still brings a customer back with its label, even if that has since served another tenant under the same name.
