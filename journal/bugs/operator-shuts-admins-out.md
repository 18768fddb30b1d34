# An operator's token could shut the admins out, even after it was revoked

Bug X10. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** Two unfinished bodies of 128 MiB took the room that all bodies share. 256 waits for events took every connection.
And a token that spent each ticket as it was given out kept `perch token revoke` from working.

**Cause.** Room, connections and tickets were shared by all tokens, with no bound for one, and a token was checked only as its request
began.

**Fix.** Only a config counts against the shared room; any other body has at most 1 MiB, and its connection can be closed to make way. The
token is checked again every 2 s while a config arrives, and whenever a waiting request is tried again. A token may have 64 requests of any kind waiting at
the leader, and 64 changes in progress at a controller; its others wait where they can be closed. Receipts are kept by ticket and token, so nobody can use up another's ticket.

**Test.** `tests/daemon/test_operator_token.py`: `test_a_revoked_token_holds_up_no_change`, `test_one_tokens_waiting_requests_keep_no_admin_out`,
`test_a_token_cannot_fend_off_its_own_revocation`; `IsNotUsedUpByAnotherToken` in `tests/controller/late_request_test.cc`;
`ChangesThatWaitForASlowLeaderKeepNobodyElseOut` in `tests/daemon/api_server_test.cc`.

**Cost.** A token's 65th waiting request gets 429. A receipt's key and record name its token, so a change must be repeated with the same token.
