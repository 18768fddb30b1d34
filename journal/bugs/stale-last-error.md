# A peer's last error had no time and outlived its cause, and its BFD had no state

Bug F35b. Fixed. Effect: status.

**Found by** a review, with BIRD.

**How it showed.** After a wrong AS was mended and a wrong MD5 password set, `perch show peers` still said `sent: bad peer AS`. A peer showed `bfd: true` though its router ran none.
The two paths of a static route "won" and "lost on route distinguisher".

**Cause.** One field held both why the session last ended and why the last attempt failed, and dropped segments were only counted. `bfd` was the config's option. Static paths are numbered in the field that holds a VPN route's distinguisher.

**Fix.** A failed attempt is kept apart, and forgotten when the session comes up or its settings change. A wrong signature or TTL is such a failure. Every error has its age.
A peer's row has the state of its BFD session. The paths of a static route are called equal.

**Test.** `Session.ShowsALastErrorWithItsAgeAndOnlyWhileItIsTheCause` in `tests/bgp/session_test.cc`, `tests/sandbox/dead_next_hop_test.cc`, and `tests/interop/test_peer_diagnosis.py`.

**Cost.** A pointer for each session.
