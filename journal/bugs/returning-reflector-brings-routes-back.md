# A reflector's restart sent packets by withdrawn routes

Bug LX1. Fixed. Effect: routing.

**Found by** the lab, in `scenarios/reflector-returns.yaml` with seeds 4101 and 4102.

**How it showed.** 10 to 61 packets followed a route whose withdrawal the customer's routers had already heard, while one border took its reflector's table in again.

**Cause.** The border that lost the reflector withdrew every route, which the sandbox counted as withdrawals that the other border owed. So a true withdrawal by the other looked late, and not early.
Or the other's came first, and the lost border's looked like its echo.
The returning reflector's table, seconds old by then, brought that route back.

**Fix.** Rules 7 and 10 of [the pair](../../src/border/rules.md): such a route waits for the other border's copy, and the withdrawal catches up with it.

**Test.** `OneThatGetsItsRoutesAgainBringsNoWithdrawnOneBack` and the test after it, in `tests/routing/border_pair_test.cc`; the scenario; world 3 of `spec/borders.pml`.

**Runs** of the scenario, on eleven cores that were too busy each time. With seed 4101, 0.2.1 misdelivered 31 packets, and the fix passed. Seeds 4102 and 610484 got only two thirds of their load, and failed for lost packets.
The first misdelivered none. The second misdelivered one, by a route that no peer hears of, while changes took over a minute; it was not traced.

**Cost.** In such an RD, a new route that only the returning border has waits 10 s. A withdrawal that follows its route by longer than that [is too late](../two-borders-copies.md#what-no-design-can-do).
