# A hub with a target for each spoke stalled both borders for minutes

Bug CR2. Fixed. Effect: routing.

**Found by** an independent search for stalls and growth, CR2.

**How it showed.** A reflector sent 20,000 routes under one RD, each with its own target. Another VPN's route behind them had not arrived after 100 s.

**Cause.** Each set of targets is a source of its table, and every change went through all the table's sources and targets.

**Fix.** A table keeps its totals as they change, and lists its sources by a hash once it has over eight. One with many targets charges them its growth only when that comes to 16 bytes for each.
Charging only the changed route's targets would have changed the meaning of accounts that pass between releases.

**Test.** `OneClient.AHubWithATargetForEachSpokeCostsInProportionToItsSpokes`, and `tests/interop/test_hub_with_many_targets_stalls_borders.py`.

**Cost.** Such a table's memory is counted up to a sixth too low. Its turn at being swept or sent still reads all its sources, and a copy takes them in one slice.
