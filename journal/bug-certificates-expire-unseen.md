# Certificates expire unseen, until an election cuts off every node

Bug G10. Open.

**How it showed.** The status did not change when they expired. After the next election every node was `silent`, with no cause given.

**Cause.** The only notice is a line in the log at a start.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/daemon/test_expiring_certificates.py`: `test_the_status_names_certificates_that_have_expired`.

**Until it is fixed.** Monitor the certificates' dates yourself.
