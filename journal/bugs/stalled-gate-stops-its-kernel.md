# A gate whose thread gets no CPU for 70 ms stops forwarding in the kernel too

Bug G413, KN88. Fixed. Effect: overload.

**Found by** a review, which set [the lease](../leases.md) beside the stalls of 63 to 142 ms that small virtual machines have by themselves.

**How it showed.** A gate that is short of CPU [is excused](../../docs/overload.md) for 3 s, but its lease ended after 70 ms. So nobody forwarded, and nobody took over.
Frames waited in a socket that holds 50 ms of 600,000 packets a second, and the rest were lost.

**Cause.** Only the gate's own thread asked for renewals, and read them.

**Fix.** The deputy's busy notices now ask too (`node/deputy_lease.h`). A grantor extends the lease from the notice's stamp, waits that out like any other, and
answers with a sealed renewal. The deputy checks it and copies it to the tables. It stops with the process, and the kernel program renews nothing.
In `spec/lease.pml` these are steps that the gate's process could take already. A process that is paused as a whole is silent, and is replaced after 77 ms as before.

A failover must wait for the lease, and BFD cannot. So the deputy stops asking one lease before the fastest BFD at that gate would need one. What that leaves is [G413b](deputy-stops-for-the-fastest-bfd.md).

| not built | |
| --- | --- |
| a lease of 160 ms | Every failover would take 176 ms. |
| failing over once the lease lapses | It moves the load of a busy site around, and adds to it. |
| peeking at the thread's own socket | Each peek walks the whole queue. The answers have a socket of their own, at the same port. |

**Test.** `tests/sim/starved_gate_test.cc`, `tests/node/deputy_lease_test.cc`, and on real processes `tests/interop/test_starved_gate.py`.

**Cost.** One more kind of datagram, which is sent only to a gate that has asked. Earlier builds overlook the question, and leases from them lapse as before.
A starved gate now forwards for up to 3 s by a table whose changes it has not read. No peer has been told of those.
