# A next hop that can send but not receive keeps its traffic

Bug RT5. Fixed. Effect: routing.

**Found by** an independent test of routing, RT5.

**How it showed.** The line to a static route's next hop failed toward the router. Its backup had not taken over after 130 s.

**Cause.** Any ARP or neighbour discovery message counted as an answer, and a deaf router asks for its gateway every second.

**Fix.** Only a reply to the sandbox puts off its next request, or revives a dead neighbour (RFC 4861, 7.3.1). Other messages still change where the neighbour is, and one that speaks after it has missed requests is asked at once.
An independent test of the first version found that it asked only dead ones, so a restarting router lost its routes (VA1), and that each change of switch still counted as an answer (VA2, VA6).

**Test.** `tests/forwarding/neighbours_test.cc`: `ANextHopThatAsksButNeverAnswersIsDeadUntilItDoes` and the next.

**Cost.** A dead next hop that asks for its gateway returns one round trip later. A deaf one that is new, or has a new MAC, is trusted for 20 s once.
