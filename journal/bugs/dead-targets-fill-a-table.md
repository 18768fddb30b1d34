# New customers waited up to a minute for routes that the border held

Bug RE5. Fixed. Effect: routing.

**Found by** an independent test of [the fix of QJ7](asbrs-targets-crash-hosts.md). No release had it.

**How it showed.** An RD had once had 4,096 targets, and now had four. Two customers that imported two of those waited 30 s and 60 s for a refresh.

**Cause.** A table's list of targets was limited, but dropped none until the table was empty.

**Fix.** A full list [makes room](../targets-of-a-table.md) by dropping targets that no route has and no peer wants. The saved state has no new field.

**Cost.** An announcement in a table with a full list reads its sources. If they name over 2,048 targets, counted again for each different set, nothing is dropped, and a new target still needs a refresh when it is first imported.

**Test.** `ManyTargets.ThatNoRouteHasAnyMoreMakeRoomForThoseOfNewRoutes` and `ThatARouteStillHasStayListedWhileOthersComeAndGo` in `tests/border/rib_test.cc`.
