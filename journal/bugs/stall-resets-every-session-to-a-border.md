# A stall of 3 s of a border's two hosts reset a session of every customer

Bug PC4. Fixed. Effect: routing.

**Found by** an independent check of the promises, PC4.

**How it showed.** In a site whose borders had no peer outside, the leader started a stalled border afresh on two other hosts.

**Cause.** The leader does not wait for stalled hosts that have no session to save. A border's count of sessions has only its peers outside.

**Fix.** It always waits for a border's hosts.

**Test.** `BehindBorders.ABorderWithNoPeerOutsideIsNotReplacedWhileItsHostsStall` in `tests/sim/borders_test.cc`, and
`tests/interop/test_stall_resets_every_session_to_a_border.py`.

**Cost.** If both hosts of such a border lose power, it is replaced after up to 4.5 s in place of 1.5, like any other.
