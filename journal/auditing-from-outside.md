# Auditing from outside

**Problem.** The lab shares Perch's TCP and its authors' assumptions. [The audit](../docs/audit.md) had to share neither.

| question | chosen | instead of (argued, not tried, unless it says so) |
| --- | --- | --- |
| What is a reset, or a second owner? | Rebuild every TCP stream from one capture at the switch | The daemons' logs, which cannot show two versions of a byte |
| Is the history linearizable? | Never write a value twice, and use Gibbons and Korach's test. It agrees with trying every order on 5,000 small histories. | A search, which would not finish on 40,000 operations |
| Was it the machine? | The kernel's count of time spent waiting for a core | A watchdog's lateness alone, which says nothing of the node that starved |
| How to move a clock? | Fifty lines, preloaded | libfaketime: tried, and `perchd` would not start under it |
| How to keep gRPC's timers going when the clock steps back? | Wake its timer thread every 100 ms | Restarting the controller: one bad time server would restart them all at once |

## Wrong guesses

- **That a clean verdict meant a clean run.** The worst finding sat in a run that passed. Its only trace was a recovery that took 29 s
  when others took 1 to 7. FRR had frozen, and the checker asked how old its routes were only when it answered.
- **That a capture sees every datagram.** Once I/O nodes sent batches, a veth passed each on whole, and the capture saw the
  first frame only. The checker now fails a record in which a peer acknowledges bytes that it lacks.
- **That a late request could be staged.** Cutting a follower off from the leader and pausing it with a request unread
  both failed to make one land late, in 12 tries. Plain starvation then did it twice in one batch of runs.
- **That stepping every controller's clock would repeat the hang.** That test passed without the fix. It takes one controller
  whose clock steps, and then the loss of the members that it talks to.
