# A flood of pings at a circuit's address reset that circuit's sessions

Bug B34. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** With `control_pps: 500`, 5,000 pings a second reset the circuit's BGP session three times in 15 s, by BFD.

**Cause.** In the sandbox pings have a limit of their own, but the gate counted them against `control_pps`, with BFD and TCP.

**Fix.** The gate polices them apart, at twice the rate that a sandbox answers.

**Test.** `tests/node/ping_flood_test.cc`.

**Cost.** The gate parses the IP header of each control frame.
