# A table that takes over a second to be sent whole leaves no last routes until it has arrived

Bug GK5b. Open. Effect: routing.

**Found by** the work on [GK5](reloading-table-has-no-last-routes.md), of which it is the rest.

**How it shows.** In the simulator, the gate is sent a whole table over a link that stalls. After a second the sandbox forwards in its place. Every host is then lost, and the gate forwards nothing.

**Cause.** Segments wait for the gate for a second at most. After that the old table may lack a withdrawal that peers have heard, so it goes out of use.

**Considered, not tried.** Writing each change to the old table as well. The two have different group ids.

**Until it is fixed.** Set `fast_path_mb` so that all tables fit. A table is then sent whole only after another fault.

**Test.** `OutlivesEveryHostThoughAWholeTableHasTakenOverASecond` in `tests/sim/table_stream_test.cc`.
