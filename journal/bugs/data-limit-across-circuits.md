# With `data_pps`, a flood on one policed circuit took down the customer's other offices

Bug F9. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** With `data_pps: 1000` and a flooding circuit policed to 100 packets a second, two other offices lost 67 and 71% of their pings.

**Cause.** The gate charged one bucket for all circuits, before any filter or policer.

**Fix.** At the gate a circuit that has uRPF, an inbound ACL or a policer gets the whole limit to itself, and the others share one (`io/datapath/data_policer.h`). The sandbox enforces the limit itself, behind the filters, as before.

**Test.** `tests/interop/test_data_limit.py`, `test_a_flood_on_a_policed_circuit_leaves_the_other_offices_alone`; `tests/io/data_policer_test.cc`, `DataPolicing.*`.

**Cost.** A customer can send its host `data_pps` for each such circuit, and once more. The host forwards no more than before.
