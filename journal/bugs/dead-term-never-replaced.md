# A term that was provably dead was never replaced

Bug O5. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** A gate was cut off from the controllers, and both its hosts restarted; or an owner was, and both its
I/O nodes did. Ten minutes later the customer was still down.

**Cause.** The next gate waited for any member that it heard, and that member ignored a request for a term that it had
never been sent.

**Fix.** It waits 1.5 s, and then applies rule 2 as the model always has.

**Test.** `tests/sim/leaderless_member_test.cc`: `AGateWhoseHostsAreProvenGoneIsReplaced`,
`AnOwnerWhoseGatesAreProvenGoneIsReplaced`.

**Cost.** Without that member's word the mark is lost, so the sessions restart gracefully.
