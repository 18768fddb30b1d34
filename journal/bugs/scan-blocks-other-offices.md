# One office's scan or flood cost another its first packets and its ICMP errors

Bug B33. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** While office 1 scanned office 3's subnet at 3,000 packets a second, 15 of 20 live hosts there never answered office 2. While one office sent 8,000 oversized packets a second, another got 16 of its 100 too-big messages.

**Cause.** Requests to resolve a neighbour, and the room to wait for one, were shared out by the circuit that a packet would leave by. Errors and echo replies had one bucket each for the whole sandbox.

**Fix.** Each circuit, the core included, is also guaranteed an equal part of those for the packets that it brings. A packet needs the share of only one of its two circuits, so a scan from the core still does not keep the core from the other subnets.

**Test.** `tests/forwarding/neighbours_test.cc`: `AScanOfASubnetDoesNotKeepAnotherCircuitFromItsHosts`. `tests/forwarding/packets_test.cc`: `OneCircuitDoesNotUseUpTheErrorsOfAnother`, `OneCircuitDoesNotUseUpTheEchoesOfAnother`.

**Cost.** A sandbox may begin up to 200 more resolutions a second. The new buckets take 32 bytes a circuit and are not copied, so a move refills them. All offices behind the core are one circuit, and share as before.
