# Certificates expired unseen, until an election cut off every node

Bug G10. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** The status did not change when they expired. After the next election every node was `silent`, with no cause given.

**Cause.** The only notice was a line in the log at a start.

**Fix.** Each node tells the leader when its certificate ends. From 90 days before, the status names the nodes and the
command, and `PerchCertificateExpiring` fires.

**Test.** `tests/daemon/test_expiring_certificates.py`: `test_the_status_names_certificates_that_have_expired`.

**Cost.** A new field in a Hello. The site is `degraded` for those 90 days, until the nodes have been renewed.
