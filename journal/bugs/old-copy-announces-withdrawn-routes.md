# A copy that was out of date announced routes that had been withdrawn

Bug H20. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** A router withdrew a prefix and was switched off, while the shadow was cut from the owner. The owner crashed 20 s later, and the reflector was sent the
prefix again, for 70 s. A host that had been unplugged did the same, and so did a reserve that had been cut off for 2 s.

**Cause.** A sandbox that restarts from a copy keeps that copy's routes as stale, and offered them to its peers like any others. But it restarts only because it may
have missed something.

**Fix.** Such routes go on forwarding, but are offered to nobody until their peer has sent them again. So the peers hear just what they would from a sandbox that starts from
config, and keep the last owner's true routes until End-of-RIB. That needs no limit on a copy's age. The mark is on the routes' sources, so no table is walked and no layout changes.

**Test.** `tests/bgp/restart_test.cc`: `AnnouncesNoRouteOfItsCopyUntilItsRouterHasSentItAgain`.

**Cost.** A peer that keeps no routes through a restart lacks a prefix until a router that has it is back, or for 75 s if all stay away; it used to get the copy's after 5 s.
A copy that is being taken from a sandbox as it restarts begins again. An older release that replays such a restart can diverge, and then copies afresh.
