# An ACL that permits UDP dropped later IPv6 fragments behind another header

Bug FW7. Fixed. Effect: routing.

**Found by** an independent test of forwarding, FW7.

**How it showed.** Of a datagram with AH or destination options, only the first fragment arrived.

**Cause.** A later fragment names that header, which was taken for its protocol.

**Fix.** Its protocol counts as unknown, like its ports: a rule that permits its addresses matches it.

**Test.** `GateFilters.PassALaterFragmentWhoseProtocolIsBehindAnotherHeader`, and `tests/interop/test_later_fragment_behind_a_header.py`.

**Cost.** Such fragments pass where their first does not, and are useless without it.
