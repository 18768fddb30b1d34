# One customer's packets reached the heir of another's address and label

Bug G1. Fixed. Effect: isolation.

**Found by** a review from outside, at d166386.

**How it showed.** With one of two reflectors dead, a customer was deleted and a stranger was given its address and
label. The stranger received the packets of the deleted customer's VPN for 240 s.

**Cause.** The address was free as soon as the gates had let go, and the label was never held, although routes to both
lived on.

**Fix.** The pair is held from other names for 300 s after the gates have let go: 120 s at a reflector, as long again at
a router that loses that reflector, and a minute to spare. The address alone is free at once, as a sandbox drops packets
with another label. Route targets are still held for 120 s, since a new user of one can get its routes only from a
reflector.

**Test.** `tests/interop/test_identity_reuse.py`; `tests/controller/shared_targets_test.cc`:
`ADeletedCustomersLabelGoesToNoOtherTenantAtItsAddress`

**Cost.** Such an apply is refused for 300 s, and a new leader starts them again. The record of what a customer gave up
has a new field.
