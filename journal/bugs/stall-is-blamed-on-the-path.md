# Resets that come of a stall of all hosts are put down to the path

Bug PF1. Fixed. Effect: status.

**Found by** an independent check of the promises, PF1.

**How it showed.** All hosts were paused for 1.5 s. `perch show history` gave `path` for the BFD and BGP resets, and not `perch`.

**Cause.** A sandbox noted an interruption for a restart, a takeover or a hold. Nobody tells it of a stall.

**Fix.** It also notes one when its timers are overdue by as much silence as its fastest BFD allows, or by 2 s (`sandbox/control_plane.cc`). That follows from the journal, so every copy agrees.
A hold timer that expires at Perch's own end is still put down to the path.

**Test.** `tests/interop/test_stall_is_blamed_on_the_path.py`.

**Cost.** A session that fails for another reason within 3 s of such a stall is put down to Perch, as after a failover.
