# If one packet is lost as a circuit is removed, its router is never told

Bug KN28. Fixed. Effect: routing.

**Found by** a reading of the project's own records, KN28.

**How it showed.** In the simulator, a switch heard nothing for the 50 ms in which a circuit was removed. Two seconds later the change was in effect, and the router's session was still up.

**Cause.** [The Cease is sent once](removed-circuit-says-nothing.md). So is [the last router advertisement](no-final-router-advertisement.md).

**Fix.** The control plane keeps those frames, and repeats them three times, 200 ms apart, unless their way is back. That is within the second for which the gate lets them out. A Cease behind a closed window, or behind data that was lost, still does not arrive: the circuit may be another customer's a second later.

**Test.** `tests/sandbox/last_words_test.cc` and `tests/sim/lost_cease_test.cc`.

**Cost.** Three more frames for each. A new field in a sandbox's state, which the last release skips.
