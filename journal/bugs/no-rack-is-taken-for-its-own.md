# Nodes without a rack were taken to fail apart, and nothing said so

Bug F37. Fixed. Effect: status.

**Found by** a review of the defaults.

**How it showed.** `perch init` without `@RACK` made each node a rack of its own. Both copies of a customer could be in one real rack, with no word in the status.
With a host and an I/O node on each of three machines, a gate and its owner were put on one, whose loss then waits for `perch fence`.

**Cause.** Only hosts' machines were known to the leader, and they parted only owner and shadow. Everything else compared the names of racks.

**Options.**

| default | why not |
| --- | --- |
| refuse a node without a rack | Sites that follow the last release's guide would not start. |
| all such nodes in one rack | Every placement has the same risk, so nothing is kept apart, not even what is known to share a machine. |
| a problem in the status | Those sites would be degraded for ever, and real problems would not change their verdict. |
| **the machine is the failure domain, and `lacks` names the nodes** | Chosen. |

**Fix.** `Fleet::share_a_failure_domain` is true for one rack, or for one machine if either node has no rack. Placement, standbys, reserves and the status use it.
A node has no rack if its rack is its name, so no file changes. What the site's machines cannot avoid, such as all I/O nodes on one, is in `lacks` and is no problem.

That would have spread an older fault. A gate with any risk of racks had "racks" as its reason to move, even if no I/O node could lower the risk, and this hid its weaker reasons. So in a site of one rack
an I/O node stayed empty after its patch. The reason now needs a node that would help.

**Test.** `tests/controller/default_racks_test.cc`.

**Cost.** Perch cannot see racks, so two machines in one still pass for apart. So do VMs and network namespaces. Controllers do not tell their machine,
so the rule that holds a pledge against the loss of the controllers' rack needs named racks.
