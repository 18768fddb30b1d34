# A router keeps a dead route for 142 s, if its own sandbox is replaced just before the withdrawal

Bug RV8. Open. Effect: routing.

**Found by** an independent test of recoveries, RV8.

**How it showed.** One office died. 67 s later another's sandbox was replaced, and its router kept the dead route until 142 s.

**Cause.** `Recovery::stale_deadline` runs from the sandbox's own fault, whatever the age of the routes that its routers hold.

**Until it is fixed.** Disable neighbours that are switched off, so that recoveries end early.

**Test.** `tests/interop/test_second_office_prolongs_a_dead_route.py`. No fix has been tried.
