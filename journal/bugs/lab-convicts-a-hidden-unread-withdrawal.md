# The lab convicted a packet that followed a route whose withdrawal had not arrived

Bug G611. Fixed. Effect: tests.

**Found by** `scripts/simulate`, in one of 20,000 fresh seeds: 9107428.

**How it showed.** "1 signs of a second owner reached a peer; 1 packets were misdelivered". We suspected the old gate, which had been cut off for 5 s and left just as the packet came out.
But its table still had the /24 below, and would have sent the packet to the backbone. A trace of the two routes gave this order:

| s | |
| --- | --- |
| 1006.967 | A router withdraws 11.1.240.0/20, while the gate is cut off. |
| 1008.057 | A packet is sent to 11.1.249.108. It should follow 11.1.249.0/24 to the backbone. |
| 1008.102 | Another gate starts. The owner stays the same. |
| 1008.768 | The sandbox acknowledges the withdrawal of the /24. |
| 1008.813 | The old gate leaves, and the packet comes out at the router, by the /20. |
| 1008.963 | The sandbox acknowledges the withdrawal of the /20. The reflectors hear of it 1 ms later. |

**Cause.** The lab's. The /20 was the longest match that the sandbox knew. A packet is judged apart if its route is changing when it is sent, but that lookup stops at the longest match.
Since 3e233cc9, a change during the flight excuses only an exit to which it can lead. That rule took a shorter route for gone as soon as its withdrawal had been sent.

**Fix.** `Routes::is_in_doubt_since` also counts a route whose coming or going was under way when the packet was sent. That ends 50 ms after the first peer has heard of it. A review found that our first rule lasted until all had. A change must still have overtaken the packet. No limit changed.

**Test.** `tests/lab/model_test.cc`: `NestedRoutes.AShorterPrefixIsInDoubtWhileItsWithdrawalHasNotReachedTheSandbox`. The three tests after it show that a withdrawal that a peer has heard of excuses nothing, and nor do new attributes.

**Cost.** None known.
