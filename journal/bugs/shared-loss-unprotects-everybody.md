# A switch that lost probes for every I/O node left its customers unprotected

Bug G452. Fixed. Effect: status.

**Found by** `scripts/audit`, in a run whose routers answered only some probes.

**How it showed.** In the simulator, five nodes each lost three quarters of their probes to one switch. Some customer was unprotected in 63 looks of 100, or 88 if it was the core's switch. The leader logged `path_lost` four or five times in 35 s, and moved gates for it.

**Cause.** Heavy loss silences each node's path now and then, at different moments. A standby counted as ready only while it said `up`, if any other node did. And half a second of `down` was held against a node, if any other had had one reply.

**Fix.** A standby is compared with its own gate: where that one's path falters too, doubt is no fault (`controller/site/better_paths.cc`). Where most other nodes find the switch lossy, the leader blames a silent one only after 10 s (`controller/site/path_checks.cc`).

**Test.** `tests/sim/lossy_for_all_test.cc`.

**Cost.** A standby that truly loses a switch which is lossy for most nodes counts as protection for up to 10 s more. A gate leaves such a path by itself, as before.
