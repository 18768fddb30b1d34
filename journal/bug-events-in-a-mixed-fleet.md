# `perch events` shows nothing for the whole fleet while one site still runs 0.1.0

Bug ST11. Open. Effect: status.

**Found by** an independent test of the store, ST11.

**How it showed.** With one site on 0.1.0, `perch events` printed only an error that named no site.

**Cause.** The CLI needs `unix_ms`, which 0.1.0 does not send.

**Until it is fixed.** Name an upgraded site with `--site`.

**Test.** `tests/interop/test_events_in_a_mixed_fleet.py`. No fix has been tried.
