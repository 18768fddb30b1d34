# A service's sandbox carried one partner's bytes to another, as ICMP

Bug GD7. Fixed. Effect: isolation.

**Found by** an independent test of the guards, GD7.

**How it showed.** A partner pinged the sandbox from a stranger's address, which got 10 of 10 replies with the payload.

**Cause.** The answer to a tunnelled packet took the best route to its source, by any PE.

**Fix.** `Passage::next_hops_back` answers by a route of the sending PE, best or not, or onward within one VPN. A configured PE that offers no route, as in a one-way VPN, is still answered by the best route.

**Test.** `Strangers.GetNoAnswersToEachOthersPackets`, and `tests/interop/test_answers_reach_a_stranger.py`.

**Cost.** A partner gets no ICMP for a source that it does not announce.
