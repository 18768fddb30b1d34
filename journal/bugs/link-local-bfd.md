# One packet from another circuit failed the BFD of a link-local neighbour

Bug F11. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A BFD Down from fe80::2 on the east circuit failed the session with fe80::2 on the west one.

**Cause.** BFD asked only whether the sender could be on the circuit, which holds for any link-local address on any IPv6 circuit.

**Fix.** A session hears packets, and news of its neighbour's resolution, only from the circuit that faces the neighbour.

**Test.** `tests/forwarding/bfd_test.cc`, `LinkLocalBfd.CannotBeFailedFromAnotherCircuit`.

**Cost.** None known.
