# "Protected" and "done" are answered from reports newer than the question

Topic: controllers. A reader of "protected" or "safe" waits for reports that are newer than its question.

**The problem.** An owner gives up a slow shadow by itself, and tells the leader afterwards. The leader answered from reports up to 0.9 s old
([Z27](bugs/protection-is-lost-before-the-leader-hears.md)). For the same reason a site was `healthy`, and a drain `done`, just after the crash of a host that they rested on.

**Options.** The bug had been given up, because the owner may not wait for the leader. But the reader may, as in etcd's ReadIndex. Reports already echo the
time of the leader's last Lead, so no clocks are compared.

1. Wait for the routine reports. That needs no new message, but Leads and reports each come every 100 ms.
2. Ask the nodes for a report. **Chosen**, with the first to fall back on.

Real processes on four cores of a busy machine: 3,000 customers, 15 nodes, and readers that pause 100 ms between requests. One run of 3 s each, so small differences mean nothing.
The figures are the median time to an answer, and the controller's share of a core.

| | no waiting | 1 | 2 |
| --- | --- | --- | --- |
| a customer, one reader | 1.8 ms, 12% | 103 ms, 14% | 5.6 ms, 13% |
| a customer, 32 readers | 2.4 ms, 15% | 107 ms, 15% | 6.4 ms, 23% |
| the status, one reader | 22 ms, 27% | 107 ms, 23% | 29 ms, 30% |
| the status, 32 readers | 566 ms, all of it | 174 ms, 29% | 117 ms, 91% |
| the slowest status as a host freezes | 56 ms | 692 ms | 712 ms |

**How it stays cheap.** The work goes by nodes, and not by customers. One request is in flight to a node, and all readers together may cause 1,000 a second.
Readers that are released together and ask the same get one answer, which is why 32 of them are served faster than before. A read of one customer waits only for its members.

**A silent node needs no timeout.** A reader waits only for reports that are still fresh and older than its question. Within 0.9 s each has been replaced or has ceased
to be fresh, and then protects nobody. So only the readers of a fault's first moments wait. `protected` stays a boolean, false when it is not known, and the status names the unheard node.

**What it uncovered.**

- `SlowLeader.ATermThatItsGateReportsOpenIsNeverOverdue` had passed on a stale answer. The leader had replaced that term three times, because it held an unheard owner's report
  from before the term's start against the gate's word. `is_served` now ignores such a report.
- A test of the mean time to leave a lossy path rose to 311 ms, over its limit of 300. We suspected the wait. Over 192 faults the mean is 277 ms without it and 280 ms with it, and one fault varies by 60 ms.
  Of 16 dozens, one passed the limit without and two with. The test now takes 96 faults and not 12, at the same limit.

**Cost.** A drain or an undrain that comes just as a node falls silent starts up to 0.9 s later. Metrics do not wait.
