# A sandbox passed on packets from a PE whose routes it had all filtered, and its gate did not

Bug G420. Fixed. Effect: routing.

**Found by** the differential fuzzer of `tests/fib`, once some of its routes came to be filtered.

**How it showed.** A reflector sent a packet whose best route led to a third PE. The sandbox sent it there, and the gate's table sent it to a circuit.

**Cause.** A packet may go on only if we have routes of its sender. The sandbox counted filtered routes too, but tells its gate only of PEs that have had an imported one.

**Fix.** Both ask for an imported route. `FastPath.DoesWhatTheSandboxWouldWithEveryKindOfPacket` fails without that.
