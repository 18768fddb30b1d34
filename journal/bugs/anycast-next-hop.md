# An anycast or proxied IPv6 next hop never recovered from a new MAC

Bug F10. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A static route's packets went to the old MAC after an hour of answers from the new one.

**Cause.** Such an address is advertised without Override, and a configured entry stays resolved for ever, so every answer was ignored.

**Fix.** A solicited answer replaces an entry that has fallen silent.

**Test.** `tests/forwarding/neighbours_test.cc`, `AnycastNeighbour.IsFoundAgainWhenAnotherRouterAnswersForIt`.

**Cost.** None known.
