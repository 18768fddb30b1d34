# The docs said that taking BFD off a neighbour resets nothing

Bug V22. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** BIRD 2.0.12 and FRR 8.4 both ended the BGP session within a millisecond of a correct AdminDown.

**Cause.** They take it for a failure, against RFC 5882. The sentence had not been tried with them.

**Fix.** It is corrected, and [interop.md](../../docs/interop.md#before-you-choose-one) says so. Perch is unchanged: silence would reset the session too.

**Test.** None: it is the peers' behaviour.

**Cost.** None.
