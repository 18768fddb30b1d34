# After a power cut from which one host did not return, its customers stayed down

Bug GT1. Fixed. Effect: outage.

**Found by** an independent test of the gates, GT1.

**How it showed.** All nodes were killed, and all but one host were started again. That host's customers had no packet in 50 s. The status
said that the gate waited for itself, and advised nothing.

**Cause.** A node learns that a process is gone by asking its successor. A gate asked itself about its own predecessor, and `Seals::open`
dropped the question as one of its own datagrams turned round. The leader had the proof, so it advised no fence, but it did not pass it on.
For the same reason a gate waited for ever if another node's successor died before it was asked.

**Fix.** The rules of ownership are unchanged, and so is the wait for the old lease. The proof now has two more ways to the gate:

- `Fabric::watch` takes another incarnation at the node's own address and port for gone. That is the answer that it gives any other node.
- The leader adds to a node's `Lead.fenced` each process that this node reports silent, and that has a successor. Nodes of 0.2.0 understand that.

The leader's proof was weaker than a node's: a dead process's last report could arrive after its successor's first, and so name the living one as gone.
So when the leader admits a process it now closes every stream of that node's other processes. Whichever is admitted next was greeted after that, and has answered.

**Test.** `tests/sim/restarted_gate_test.cc`, `ANodeKnowsThatItsOwnPredecessorIsGoneButNotItselfOrItsSolo` in `tests/node/reflected_gone_test.cc`, and
`tests/interop/test_restarted_gate_waits_for_itself.py`.
