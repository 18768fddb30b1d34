# A flood of long pings, or of UDP, at a circuit's address reset that circuit's sessions

Bug B38. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** With `control_pps: 500`, 5,000 fragmented pings a second, or as many datagrams for a closed port, reset the circuit's BGP session by BFD.

**Cause.** [B34's fix](pings-use-up-control.md) set apart only packets that begin with an echo request. At the gate all else still counted against `control_pps`, with BFD and TCP.

**Fix.** Only what the control plane takes counts there: ARP, ND, BFD, TCP and the core's probes. The rest has a limit of its own. A long ping counts for several, as other frames do.

**Test.** `tests/node/ping_flood_test.cc`.

**Cost.** A gate passes at most 4,000 such packets a second from a customer's circuits, and as many from the core, whatever `control_pps` is. Answers to `perch ping` are among them.
Of pings of 9 kB it passes 666 a second.
