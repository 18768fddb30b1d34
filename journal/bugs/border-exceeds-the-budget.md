# A replaced border exceeds `recovery_updates_per_s` if its table would take over 75 s

Bug EX1b. Open. Effect: routing.

**Found by** an independent reading of the guarantees, which had gained this as an exception.

**How it shows.** A table that would take 150 s at the border's share is sent at about twice that rate.

**Cause.** The replacement must send every live route again before its End-of-RIB, as it does not know what the reflectors have.

**Until it is fixed.** Set the budget high enough for a border's table to pass in 70 s, and size the reflectors for that.

**Test.** `BudgetOfA.HoldsForAReplacementsTableThatIsTooLargeForIt` in `tests/border/budget_test.cc`.
