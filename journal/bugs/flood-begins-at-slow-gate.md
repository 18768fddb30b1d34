# As a flood began at a slow gate, other customers' packets grew stale behind it

Bug Z22. Fixed. Effect: overload.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** On a busy machine `scenarios/flood-at-slow-gates.yaml` lost 0.5 to 1.4% of the light customers' packets, all as the flood began: in three runs of four with 5 or 10 busy loops on its five cores.

**Cause.** A slow gate takes up to 170 ms to see that its queue stands and to divert the flooder. By then 85,000 of the flooder's datagrams are in the data queue, ahead of everybody's. The gate dealt with each of them, which took it over
0.75 s, and what has waited so long is dropped, whoever's it is.

The lab made it worse. It let a slowed node go for 0.4 ms in every 10, and on a busy machine the node often spent that waiting for a core. So a gate that was to run for 4% of the time got 1 ms in 90.

**Fix.** Once the wait in the data queue is 0.5 s, the datagrams of diverted senders are dropped as they are read, as they would be in the excess queue. With that alone the scenario still failed beside 10 busy loops, three times in three. So in the lab a slowed node's turn now begins when it gets a core. The turn is no longer than it was, and a wait of under 0.2 ms is still part of it.

**Test.** `tests/runtime/overload_test.cc`: `LetsNobodysDataGrowStaleBehindWhatWasQueuedBeforeTheDiversion`; `tests/lab/throttle_test.cc`; `tests/scenarios/test_overload.py`: `flood-at-slow-gates`.

**Cost.** A diverted sender loses what has waited for 0.5 s, and not 0.75.
