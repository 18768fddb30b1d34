# Static routes were withdrawn as a short partition healed

Bug F22b. Fixed. Effect: routing.

**Found by** an independent test of [next-hop tracking](../next-hop-tracking.md), with BIRD, before any release had it.

**How it showed.** A site was cut off from all its switches for 5 s. Half a second after it healed, another router was sent the withdrawals of two static routes whose next hop had been alive throughout. They returned 0.2 s later.

**Cause.** That next hop had BFD. After BFD timed out, one unanswered request was taken for death, without the rule that the sandbox must hear somebody else.

**Tried.** Applying that rule as it stands was argued, and fails: it accepts any frame of the last 3 s, and BFD times out in less.

**Fix.** A BFD timeout voids the frames that came before it. The sandbox asks one core router at once, so that a quiet one has somebody to hear, and asks the neighbour 250 ms later.

**Test.** `IsNotSuspectedWhenBfdFailsBecauseTheSandboxIsCutOff` in `tests/sandbox/dead_next_hop_test.cc`.

**Cost.** A router that has really died keeps its static routes 250 ms longer. Each BFD timeout costs the core one ARP request.
