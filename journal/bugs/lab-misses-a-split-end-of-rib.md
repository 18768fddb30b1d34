# The lab missed an End-of-RIB whose two parts came out of order

Bug SM1. Fixed. Effect: tests.

**Found by** an independent test, in 1 of 300 fresh seeds: `perch-sim 8850124 --backbone borders --ordeal chaos`.

**How it showed.** The site "did not recover", and a route was said to be stale for 123.8 s. The status was healthy, and the border had ended its restart after 2.5 s, which takes every client's End-of-RIB.

**Cause.** The lab follows a sandbox's session to its border by the segments that pass a gateway. It joined each only to the one before it, and only if they came in order. The sandbox's host was losing 39% of its packets.

**Fix.** The watch keeps the bytes on both sides of each gap. It still asks for both End-of-RIBs, byte for byte. The product is unchanged, and that seed passes.

**Test.** `tests/lab/client_watch_test.cc`: `SeesAnEndOfRibWhoseFirstPartWasLostAndSentAgain`.
