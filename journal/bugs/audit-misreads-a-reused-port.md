# The audit took a session for ended when a replacement drew its predecessor's port

Bug C10. Fixed. Effect: tests.

**Found by** the audit.

**How it showed.** `scripts/audit --minutes 12 --seed 93106` said that a customer was shown with a session 229 s after its end. The capture has that session up until the end of the run.

**Cause.** The replacement drew the source port of the old session, as one in 16,384 does. The router answered its SYN for the old connection, Perch reset that one, and the next SYN succeeded (RFC 9293, 3.5.1). The audit booked the reset on the new connection.
That would also have hidden a real reset of it.

**Fix.** A reset that Perch sends before the peer's SYN ends the earlier connection on those ports, if there was one. A developer who had not written the change checked it against the capture.

**Test.** `tests/audit/test_excuses.py`: `test_a_reset_that_frees_a_port_ends_the_earlier_connection`.

**Cost.** None.
