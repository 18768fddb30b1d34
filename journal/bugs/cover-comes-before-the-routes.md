# A border's withdrawals overtook the routes that were to stand in for them

Bug CV1. Fixed. Effect: routing.

**Found by** [the long tests](../long-checks-for-0.3.md). `test_control_none_is_if_the_hosts_are_dead_for_as_long` failed in three runs of seven.

**How it showed.** All hosts of a joined site were dead for 50 s. As they returned, a router in the other site was withdrawn 1,176 to 8,646 of 50,000 live routes, for a moment.

**Cause.** By then border A had dropped the far site's routes, and B still had them as stale. A said `covered_peer` as soon as it had read its own peer's new table. B then withdrew its copies, faster than A passed the new ones on.
B's own peer was back too, but B had not taken its question back: it looked at its questions only when a peer's table began or ended.

**Wrong guess.** The losses fell within 50 ms of B's renewal of its offer, so we first suspected that its reset overtook unread routes. It does, but those stay as stale.

**Fix.** When a peer outside ends its table, the border goes through its clients, and waits at each until that one is in step and has next to nothing queued or unacknowledged. It covers with that peer 5 s later, when they have read their buffers.
A question is taken back when another site's border returns. A reflector that is lost beside one that has long been up is covered as quickly as before.

| attempt | what was wrong with it |
| --- | --- |
| Wait only until the routes have left the RIB | On a slow link the send buffer alone took over 5 s, and 1,296 of 10,300 routes were withdrawn. |
| No deadline | An independent test had one slow sandbox of another tenant. A dead route then stayed for 83 s, against 10. |
| Pass over a client that is down | The same test lost all routes of one that was cut off for 20 s, and most of one that connected late. |

**Cost.** For 5 to 30 s after its own peer has sent a table, a border covers for nobody of that role. A lost peer's routes can outvote withdrawals for that much longer.
The deadline of 30 s, and the same race for a lost client, are [CV2](cover-of-a-client-comes-too-soon.md).

**Test.** `tests/border/cover_test.cc` and `late_cover_test.cc`; on real programs `tests/interop/test_cover_after_a_blackout.py`.
