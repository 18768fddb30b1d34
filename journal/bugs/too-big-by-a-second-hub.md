# Long packets from a second data centre vanished with no ICMP

Bug FW1. Fixed. Effect: routing.

**Found by** an independent test of forwarding, FW1.

**How it showed.** A server's packets entered the VPN at a PE that did not announce its prefix. None of 20 that were too big was answered. No release had this.

**Cause.** The fix for GD7 answered only by the sending PE, or by a route with every target that the customer uses.

**Fix.** For a customer with no partners, a route with all its import targets, or all its export targets, will do too: it is of the sender's VPN.

**Test.** `Strangers.AreNotTwoCentresOfOneVpnOfWhichOneAnnouncesTheSource`, and `tests/interop/test_too_big_by_a_second_hub.py`.

**Cost.** One spoke can draw a hub's ICMP to another spoke of its tenant. With partners, or a policy that adds targets, such a packet still gets no answer.
