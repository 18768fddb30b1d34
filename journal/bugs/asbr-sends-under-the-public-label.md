# An ASBR's frames were taken under a customer's Internet label too

Bug QC15. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** A frame from an ASBR, under a label that no ASBR is sent, reached the customer's public addresses.

**Cause.** Gate and sandbox allowed the label of the public prefixes whoever the sender was.

**Fix.** Both drop it as `wrong_label` if the sender is an ASBR.

**Cost.** None.

**Not changed.** A tunnel from a known PE is taken under either label. The table does not say which of the two a PE was sent, and another vendor's may have had both.

**Test.** `Asbrs.MayNotSendUnderTheLabelOfThePublicPrefixes` in `tests/forwarding/asbr_test.cc`. The comparison in `tests/fib` holds the gate to that.
