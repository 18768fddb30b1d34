# A dead reflector's stale routes outvoted the living one, and kept a dead route for 240 s

Bug R2. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** One of two BIRD reflectors died with a sandbox's hosts. The other withdrew the route at 75 s, but a
far router held it until 240 s. A prefix that moved to another PE was forwarded to the old one for 120 s.

**Cause.** A reflector's routes were kept for the restart time and long-lived time that it offered, and competed as
equals.

**Fix.** They are flushed as soon as another reflector is up and has sent its table. With no such other they go 115 s
after the reflector was last heard, its hold time included. [One order of faults](last-reflector.md) needed more.

**Test.** `tests/bgp/dead_reflector_test.cc`: `DeadReflector.*`, `SilentReflector.*`.
`tests/interop/test_dead_reflector.py`, with BIRD.

**Cost.** A route that only the lost reflector had goes at once. The last reflector has 115 s to restart and send its
table, where it had 240 s and more. The layout of a copy changed.
