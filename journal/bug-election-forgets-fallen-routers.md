# An election makes a site "healthy" whose routers have not returned after a start from config

Bug P6. Open.

**How it showed.** With scripted nodes. Two customers were started from config, their routers stayed away, and the status said
`sessions_down`. Under the next leader it no longer did.

**Cause.** A sandbox that starts from config has no session that has fallen. Only the leader's memory says that one was once up.

**Tried.** Nothing yet. The customer's record in etcd could say so.

**Test.** Expected to fail: `tests/controller/health_test.cc`: `Health.IsStillLostWithRoutersThatNeverReturnAfterAnElection`

**Cost.** None known.

**Until it is fixed.** After customers have lost both their hosts, check `perch get customers --troubled`, and not only the verdict.
