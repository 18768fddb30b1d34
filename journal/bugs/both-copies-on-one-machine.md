# Owner and shadow on two hosts of one machine were called protected

Bug Z51. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** Two machines ran two hosts each, as "Sizing" advises. With no racks given, four of six customers had both
copies on one machine. With racks given, a drain of one machine put all there, and was called safe. All were protected, the
site was healthy, and the loss of that machine reset their sessions.

**Cause.** The leader knew machines only by node names (bug N10), and the status looked at no rack but the gate's and the owner's.

**Fix.** A host tells the leader a hash of its kernel's boot id and its network namespace, and placement avoids two hosts with the same one as it avoids
one rack ([at first it forbade them](machine-as-a-hard-rule.md)). A customer that has them all the same is not `protected`, and is a `shared_rack` problem. A site whose hosts are all on one machine keeps its shadows, and has `lacks`. Owner and shadow in one rack
are a `shared_rack` problem if there are hosts in another.

**Test.** `tests/controller/shared_machine_test.cc`; `SharedRack.OfOwnerAndShadowIsAProblemUntilAnotherRackIsBack`.

**Cost.** One more field in a hello. The hash is not stored, so a leader that is elected while one of two machines is down takes the site for one of a single machine until the other is back.
Hosts in VMs or namespaces of their own, and I/O nodes, are kept apart only by racks.
