# A flood in transit took its sender's sessions with it, on a circuit of over four addresses

Bug Z23. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reading, and then in a test. An overloaded gate diverts a flood in transit to the port of BGP or BFD, but spares what is for the sandbox's own addresses. It spared only the first 4 of a circuit's 16.

**Cause.** The kernel's program was given room for four.

**Fix.** It is given all. So that the program grows no larger, a circuit of 5 to 12 addresses counts as two of the 200 diversions, and one of more as three.

**Test.** `tests/io/classifier_test.cc`: `AFloodInTransitIsToldFromEveryAddressOfItsCircuit`; `tests/runtime/overload_test.cc`: `HasRoomForAsManyCircuitsWithAllTheirAddressesAsAreDiverted`.

**Cost.** Only 66 circuits of 16 addresses can be diverted at once for floods in transit.
