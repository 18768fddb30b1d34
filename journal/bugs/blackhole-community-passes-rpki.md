# An invalid route passed origin validation by a BLACKHOLE that the policy removed

Bug CT1. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT1.

**How it showed.** A route that was longer than its ROA allows was `valid`, was passed on and drew packets.

**Cause.** The length was excused by the received communities, and the discard was decided by the edited ones.

**Fix.** The length is excused only if the import policy leaves BLACKHOLE on the route. To discard regardless would have taken from operators the means to refuse a blackhole.

**Test.** `tests/routing/blackhole_validation_test.cc`, and `tests/interop/test_blackhole_community_passes_rpki.py`.

**Cost.** The policy runs twice for a validated route that carries BLACKHOLE.
