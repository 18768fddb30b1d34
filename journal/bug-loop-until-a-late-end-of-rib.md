# After a restart from a copy, packets can loop between two PEs until a late reflector's End-of-RIB

Bug B48. Open.

**Found by** a developer.

**How it showed.** In a unit test. A prefix's best path led to another PE, and a customer's router had a worse one. The sandbox restarted from a copy while both reflectors were away, and the other PE lost the prefix.
A reflector that came back was offered the router's path, while packets still followed the copy's path to the other PE, which would send them back.

**Cause.** [B35's fix](bug-withheld-path-hides-a-fresh-one.md) offers the best fresh path in the place of a withheld one, but forwarding follows the withheld path until it is flushed.
A reflector that returns after the sandbox has stopped waiting is sent routes before its own End-of-RIB.

**Tried.** No code; two designs were weighed. To offer nothing while the withheld path leads to a PE brings B35 back for such prefixes, and they would have no route where they now loop: the packets are lost either way.
To forward by the fresh path would deliver them, but gives up the copy's forwarding, which graceful restart asks us to keep (RFC 4724, 4.2), also where the other PE still has the better path.

**Test.** Expected to fail: `tests/bgp/restart_test.cc`: `DrawsNoPacketsFromALateReflectorThatItWouldSendBack`, with a copy.

**Until it is fixed.** It takes the loss of both hosts while every reflector is away, and ends at a reflector's End-of-RIB. Only a prefix that another PE has lost meanwhile is affected. Keep one reflector up.
