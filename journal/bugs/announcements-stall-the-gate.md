# The announcements of a customer with many switches stalled its new gate, and reset other customers' sessions

Bug B45. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** A customer with 60 circuits, each of 100 switches and 16 addresses, had its gate moved. There were 6 failovers in 5 s, and a bystander's sessions reset. With 100 circuits, 100 switches and 2 addresses, two moves of three bounced back.
A scan of a circuit with 256 switches caused false failovers too.

**Cause.** A sandbox announced every address at once, and the gate copied each for every switch, in one step of up to 216 ms. The next gate did the same. A request for a neighbour is copied likewise.

**Fix.** A sandbox announces in slices of 2,048 copies, 20 ms apart, with each circuit's first address first. The largest configs have 42 larger slices, further apart. A request counts against its limit once for every 32 switches.

**Test.** `tests/forwarding/neighbours_test.cc`: `AnnouncementsForManySwitchesAreSpreadOutAndEachCircuitsFirstGoFirst`, `FewerAreAskedForOnACircuitOfManySwitches`.

**Cost.** After a failover, the last switch of such a customer hears of the new gate 10 ms later for each 1,000 switches on its circuits, counted once for each circuit. An earlier build that replays its announcements diverges, and copies afresh.
A circuit of 256 switches resolves an eighth as many new neighbours a second. Nothing changes for a customer with up to 2,048 copies and 32 switches on a circuit.
The slices are for each customer, so many together still stalled a gate, until that got a pace of its own ([B47](many-announcements-stall-the-gate.md)).
