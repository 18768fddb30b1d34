# Resets that come of a stall of all hosts are put down to the path

Bug PF1. Open. Effect: status.

**Found by** an independent check of the promises, PF1.

**How it showed.** All hosts were paused for 1.5 s. `perch show history` gave `path` for the BFD and BGP resets, and not `perch`.

**Cause,** by reading. A sandbox notes an interruption for a restart, a takeover or a hold, but not for a stall (`sandbox/control_plane.cc`).

**Until it is fixed.** Before you blame the path, look in `perch events` and the hosts' logs for a stall at that time.

**Test.** `tests/interop/test_stall_is_blamed_on_the_path.py`. No fix has been tried.
