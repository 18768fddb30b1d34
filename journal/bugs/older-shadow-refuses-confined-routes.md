# A shadow of the last release refuses border B while a client has been lost for 25 s

Bug YA1. Fixed. Effect: routing.

**Found by** an independent test of [the fix for RV14](restarted-borders-routes-go-at-once.md), YA1.

**How it showed.** During an upgrade B had no shadow, so a crash of its owner reset its sessions.

**Cause.** The flags that confine stale routes to one side of a border were critical fields. So were a sandbox's expired PEs.

**Fix.** They are advisory, and a checkpoint has such routes as about to be flushed. An older owner that merely overlooked the flags would take the peers outside to have them, and never send them again.

**Test.** `tests/border/restart_test.cc`: `AreFlushedByAReleaseThatKnowsNone`.

**Cost.** None.
