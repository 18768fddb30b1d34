# A capture could be read with no entry in the audit log

Bug X12, V3. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** While one token captured, a second was given pages of the capture, and the log never named it.

**Cause.** A capture was recorded when the customer's lease began, whoever read it afterwards.

**Fix.** Each token's first request is recorded, and its first after a pause of 5 s.

**Test.** `tests/web/test_capture_audit.py`; `test_each_token_that_captures_is_in_the_audit_log` in `tests/daemon/test_operator_token.py`.

**Cost.** None known.
