# A site whose host had closed a session for want of memory was called healthy

Bug Z53. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** A table within the customer's limits outgrew its host. The session was closed and its routes dropped, and
three seconds later the site was `healthy`.

**Cause.** The host was no longer full once the table had gone, and the owner's report did not say why a session was down.

**Fix.** It says whether a full host closed one that is not up again. The status then has `host_full`, which also sets off `PerchSessionsDown`.

**Test.** `FullHost.IsNamedAsTheCauseOfAClosedSessionAndTheCustomersOwnLimitIsNot`; `Health.IsLostWithOneSessionThatAFullHostHasClosed`.

**Cost.** One more field in an owner's report. A copy does not hold the cause, so that its format is unchanged: after a move to a new
copy the status lacks it until the session is tried again, within a minute.
