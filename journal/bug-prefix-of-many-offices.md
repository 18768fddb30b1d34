# A VPN whose 5,000 offices share two prefixes takes 35 to 78 s to learn, not half a second

Bug CR10. Open. Effect: routing.

**Found by** an independent search for crashes and stalls, CR10.

**How it showed.** A router needed 35 to 78 s to hear of 5,000 offices that all announce the same two prefixes.

**Cause.** A guess: `RouteWriter::with_path` builds and judges a prefix's whole list for each path that is added.

**Until it is fixed.** Filter the prefixes that all offices share where they are exported.

**Test.** `tests/interop/test_prefix_of_many_offices.py`. No fix has been tried.
