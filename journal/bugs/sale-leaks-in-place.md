# A sale that keeps the customer, or its undoing, leaked routes and packets

Bug SX1, SX10. Fixed. Effect: isolation.

**Found by** an independent stress test, SX1 and SX10.

**How it showed.** One apply replaced a customer's target, circuit and router. The buyer's router was sent 50,176 to 136,587 of the seller's routes, and with the seller's head office paused, about 600 of its packets (SX1).
A rollback or a lapsed trial of a sale sent the seller's router 29,780 to 151,472 of the buyer's routes (SX10).

**Cause.** The new circuit and session served at once, while the old routes waited for a walk and the old PEs for 120 s.

**Fix.** [Take away first, then give](../take-away-first.md).

**Test.** `Sale` in `tests/bgp/take_away_first_test.cc`, `tests/sandbox/dark_circuit_test.cc`, `NewCircuitAtTheGate` in `tests/io/route_sources_test.cc`, and `tests/interop/test_sale_in_one_apply.py`.
