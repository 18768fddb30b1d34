# Behind borders, a recovery's withdrawals reached the reflectors at any rate

Bug EX2. Fixed. Effect: routing.

**Found by** [an independent check of the allowances](../allowances-against-the-promises.md). It was what was left of [LD5](pacing-floods-the-reflectors.md).

**How it showed.** A customer lost both hosts, and its router returned without its 20,000 routes. The reflector got 40,000 withdrawals in one second, of 2,000 allowed.

**Cause.** A border never paced withdrawals, lest dead routes stay beyond 120 s. That argues only for those that would be late: these would have taken 20 s.

**Fix.** The withdrawals of a lost client's routes wait for the budget for as long as the border would have waited for the client: until 70 s after the loss at A, and 25 s at B.
What is left then goes at full speed. It must, since the border's own loss would add its offer to that time ([rule 1](../../docs/restarts.md)).

**Test.** `tests/border/budget_test.cc`: `HoldsForTheWithdrawalsOfARestartedClient` and `WithdrawalsWaitForItNoLongerThanTheOfferAllows`. On real processes, `tests/interop/test_budget_is_exceeded.py`.

**Cost.** Those routes leave the reflectors later: 4.5 s for a full table at the default budget. That customer's other withdrawals wait behind them.
