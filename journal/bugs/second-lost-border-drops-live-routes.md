# A lost border's routes went at once, if the other had lost their peer shortly before

Bug KN13b. Fixed. Effect: routing.

**Found by** a drawn story of two joined sites, during the work on restarts.

**How it showed.** One site's A was lost for good. The other site's B was replaced 85 s later, and its sandboxes dropped the first site's routes until it was back.

**Cause.** A had withdrawn those routes when it gave up its peer. So B seemed to be behind in their RDs, and [such RDs are not spared](lost-borders-own-routes-go-at-once.md).

**Fix.** The withdrawals of a border that has lost a peer say nothing of the other (rule 10 of [the pair](../../src/border/rules.md)).

**Test.** `ALostBordersRoutesStayIfTheOtherHadOnlyLostTheirPeer` in `tests/routing/border_pair_test.cc`.
