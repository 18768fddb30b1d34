# Auditing from outside

Topic: testing. A checker that shares no code judges a capture and the clients' records.

**Problem.** The lab shares Perch's TCP and its authors' assumptions. [The audit](../tests/audit/README.md) had to share
neither.

| question | chosen | instead of (argued, not tried, unless it says so) |
| --- | --- | --- |
| What is a reset, or a second owner? | Rebuild every TCP stream from a capture at each router | The daemons' logs, which cannot show two versions of a byte |
| Is the history linearizable? | Never write a value twice, and use Gibbons and Korach's test. It agrees with trying every order on 5,000 small histories. | A search, which would not finish on 40,000 operations |
| Was it the machine? | The kernel's count of time spent waiting for a core | A watchdog's lateness alone, which says nothing of the node that starved |
| How to move a clock? | A library of fifty lines, preloaded into `perchd` | libfaketime: tried, and `perchd` would not start under it |
| How to keep gRPC's timers going when the clock steps back? | Wake its timer thread every 100 ms | Restarting the controller: one bad time server would restart them all at once |
| How to run on machines that take no orders? | Each derives the schedule from the seed, harms only itself, and notes what it did. One machine runs the same parts in namespaces. | A second recorder for many machines, which would have been run too seldom to trust |
| How to aim faults, and wait for recovery, with no conductor? | Each machine asks the API just before. They can disagree, so the checker believes their notes and not the schedule. | Victims by name alone, which on 13 hosts would mostly miss |
| How to compare times between machines? | Hardly ever. One machine has both ends of a customer's packets, its reflectors and its config client | Trusting the clocks, to 50 ms, for linearizability |
| How to share a site with the lab? | Both have reflectors at the same addresses, and each answers ARP only for its own sandboxes | Four reflectors, two of which would never answer a given sandbox, so that every restart waits 100 s |
| How to keep an hour's record small? | Arrivals as runs of numbers, a customer's nodes only when they change, and one customer's BGP in memory at a time | A line for each packet: tried, about 180 MB an hour on disk |

## Wrong guesses

- **That a clean verdict meant a clean run.** The worst finding sat in a run that passed. Its only trace was a recovery
  that took 29 s when others took 1 to 7. FRR had frozen, and the checker asked how old its routes were only when it
  answered.
- **That a capture sees every datagram.** Once I/O nodes sent batches, a veth passed each on whole, and the capture saw
  the first frame only. The checker now fails a record in which a peer acknowledges bytes that it lacks.
- **That a load which is light on one machine is light on thirty.** On one-core VMs the I/O nodes waited for their core
  so often that losses were excused for 65% of a half-hour run, and for 45% with a quarter of the lab's packets. Both
  runs passed. Judged without that excuse, they had 97 and 35 gaps.
- **That a late request could be staged.** Cutting a follower off from the leader and pausing it with a request unread
  both failed to make one land late, in 12 tries. Plain starvation then did it twice in one batch of runs.
- **That stepping every controller's clock would repeat the hang.** That test passed without the fix. It takes one
  controller whose clock steps, and then the loss of the members that it talks to.
