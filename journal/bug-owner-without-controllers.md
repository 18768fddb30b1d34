# An owner that reaches no controller keeps its customer on old config, though the shadow takes orders

Bug J2. Open.

**How it showed.** `perch-sim 60 --ordeal lost_link`: one host was cut from every controller for good, and from nobody else. As it had only just
begun to serve, the status called its customer down, though it forwarded. Such an owner also gets no new shadow (`23 --ordeal second_fault`), and a gate that has
no standby to relieve it stays on old config likewise (`7 --ordeal second_fault`).

**Cause.** An owner stops for a handover only with the next term in hand, and gives a copy only to a host that its orders name.

**Tried.** Two ways were thought through, and neither was built. The gate could be told to promote the shadow. But that repairs, on the leader's own
hearing, a customer whose members are serving it, so a leader that is overloaded would set off promotions and copies. Or another node could pass the
orders on. But a host's key must not be able to give orders, so that needs TLS from end to end inside a relay. Promise 1 excepts this case.

**Test.** Expected to fail: `tests/sim/leaderless_member_test.cc`: `LeaderlessMemberAndAChange.AnOwnerDoesNotKeepItFromTakingEffect`.

**Cost.** None known.

**Until it is fixed.** If a running host is `silent` and its links to the controllers cannot be mended, kill its process. The shadows take over.
