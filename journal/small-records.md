# The operator's record is left with the nodes' machines

Topic: testing. The operator's record is left in pieces with the nodes' machines, as no packing could bring it to 50 kB.

**Problem.** No machine of a run should leave more than 50 kB. The peers' did not, but on 333 VMs the operator's record
was 1,142 kB. It tells where each of 10,000 customers was at every moment, from which the verdict learns whom a fault
hit and who was moving.

| option | |
| --- | --- |
| Compress harder | Measured on that record, 3.7 MB plain: `zstd -19` gives 994 kB and `xz -9e` 896 kB. |
| Coarser times, or only what the verdict reads | Argued. For 30,000 customers, 50 kB is 13 bits each, and each moves several times. |
| Judge on the operator's machine | Argued. It does not have the peers' losses, and `report --faults` tells it of faults only afterwards. |
| Give each customer's history to its peers' machine | Argued. That adds some 15 kB to records of up to 45, which would then be abridged sooner. |
| Cut it up, and leave it with the nodes' machines | Chosen. Their records were about 160 bytes, and there are more of them as the fleet grows. |

The bytes are the same, so no check can have changed. But these are the machines that faults destroy, so each piece goes
to two that saw the run out, and the operator keeps any piece that both did not confirm. `report` refuses to judge
without every piece.

**Measured.** The record above, cut afterwards, makes 29 pieces of 39.4 kB, and the report from them is the same to the
byte. On 85 VMs, one site's record was handed out as four pieces of 34 kB.

**What it does not do.** Nothing got smaller: with the copies, there is twice as much of it to fetch. A long run on few
machines makes pieces of over 50 kB.
