# With no key, ten datagrams a second stopped all forwarding, and two handshakes shut the API

Bug X1. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** A certificate of 618 bytes that spells out its own curve takes OpenSSL 200 ms to decode. Sent as a hello
it stopped the I/O nodes. In a TLS chain it stalled the leader, or ran up a debt that kept everybody from the API.

**Cause.** A peer's certificate was decoded before anything was checked, and attempts were rationed by count, for all
addresses together.

**Fix.** `security/screening.cc` walks the DER first, and lets through only 1 kB with an uncompressed P-256 key. In TLS it is
called for each handshake message, and spoils one that it refuses, since OpenSSL has no hook that can refuse. So an attempt has a
bounded cost. Other inputs of the class are bounded too: the length of a chain, of a handshake message and of a whole handshake, and
the number of a stranger's TLS records. Addresses that keep failing share one allowance (`security/attempts.h`), and at the API a
debt is owed by the address that ran it up.

**Test.** `tests/security/test_costly_certificate.py`; `tests/security/screening_test.cc`; `AStrangersCertificatesKeepNoNodeFromBeingMet` in
`tests/node/seals_test.cc`; `ADebtIsOwedByTheAddressThatRanItUp` in `tests/daemon/handshake_queue_test.cc`.

**Cost.** A node refuses a certificate with any other kind of key, which Perch has never issued, as malformed.
