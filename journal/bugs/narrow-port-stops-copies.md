# A host behind a narrow switch port lost its customers' shadows for good, and its drain never ended

Bug LK3. Fixed. Effect: drain.

**Found by** an independent test of links and joined sites, LK3.

**How it showed.** A host's port silently dropped packets over 1,500 bytes. Copies to and from it began again every 2.3 s.

**Cause.** Linux lowers a connection's MSS only after 3 s of timeouts, and a node gives a silent stream up sooner.

**Fix.** Every stream between nodes has an MSS that fits the 1,362 bytes which the guarantees assume.

**Test.** `Loop.BothEndsOfAStreamSendOnlyWhatEveryUnderlayCarries` and `tests/interop/test_narrow_port_stops_copies.py`.

**Cost.** Copies no longer use jumbo frames, so their headers take 5% of the link, where they took 1%.
