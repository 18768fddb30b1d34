# A reflector's restart sent packets by withdrawn routes

Bug LX1. Fixed. Effect: routing.

**Found by** the lab, in `scenarios/reflector-returns.yaml` with seeds 4101 and 4102.

**How it showed.** 10 to 61 packets followed a route whose withdrawal the customer's routers had already heard, while one border took its reflector's table in again.

**Cause.** The border that lost the reflector withdrew every route, which the sandbox counted as withdrawals that the other border owed. So a true withdrawal by the other looked late, and not early.
Or the other's came first, and the lost border's looked like its echo.
The returning reflector's table, seconds old by then, brought that route back.

**Fix.** Rules 7 and 10 of [the pair](../src/border/rules.md): such a route waits for the other border's copy, and the withdrawal catches up with it.

**Test.** `OneThatGetsItsRoutesAgainBringsNoWithdrawnOneBack` and the test after it, in `tests/routing/border_pair_test.cc`; the scenario; world 3 of `spec/borders.pml`.

**Cost.** In such an RD, a new route that only the returning border has waits 10 s. A withdrawal that follows its route by longer than that [is too late](two-borders-copies.md#what-no-design-can-do).
