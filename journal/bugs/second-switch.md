# When one of two switches died, sessions were reset although the router was heard through the other

Bug F3. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A core switch died and the reflector's frames came by the second: 20 of 20 customers were reset. On a customer's circuit it was a reset at a hold time of 9 s, and a black hole of 56 s at 90 s.

**Cause.** A neighbour's switch was learned only from ARP and neighbour discovery, which are refreshed after 10 or 60 s.

**Fix.** A neighbour is followed to the switch by which its TCP or BFD comes, if the frame has its MAC. On circuits with several switches a sandbox also looks at one data frame of each in 100 ms, and journals its Ethernet header if the sender has moved. So the shadow learns the same. A router that sends nothing at all, or only a small part of its circuit's data, may still be found only by the refresh.

**Test.** `tests/interop/test_redundant_routers.py`, `test_no_session_is_reset_when_one_of_two_core_switches_dies` and `test_no_session_is_reset_when_one_of_a_circuits_two_switches_dies`; `tests/forwarding/neighbours_test.cc`, `AreFollowedToTheSwitchThatTheirDataComesBy`.

**Cost.** One more branch for each packet. A router that sends by two switches at once is answered by whichever was last, which can reorder packets. The journal has a new kind of frame, which an older build would ignore and so diverge; the format's number is the same, as nothing has been released.
