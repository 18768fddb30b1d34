# The test of the leader's pulse failed when etcd was slow for a moment

Bug CF2. Fixed. Effect: tests.

**Found by** one run of `Etcd.APulseBeatsOnlyForALeaderThatIsWorkingAndNotForEver` under the sanitizers.

**Cause.** It counted the beats that a real etcd had committed in a second, and a beat waits up to 500 ms for its answer. Stopping etcd for 1.5 s early in that second failed it, with one beat for two. Two later stops did not.

**Fix.** The pulse now beats at a recorder, and the real etcd is then given those very requests. The four bounds are unchanged, and all three stops pass. An independent reading found it as strict, but for a timeout that is too short, which the next test covers.

**Test.** The same one.
