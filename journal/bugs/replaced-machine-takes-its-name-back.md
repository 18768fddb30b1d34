# A replaced machine that booted again took its name back at an election

Bug TL8. Fixed. Effect: outage.

**Found by** an independent test of the operator's tools and disks, TL8.

**How it showed.** The successor was turned away from then on, while it went on serving. Its customers got no config, and were not repaired.

**Cause.** A namesake at another address was refused only if the recorded node was up. For a new leader none is, so the first to call won.

**Fix.** The recorded node also keeps its name while any other node hears it, and until this leader has listened for it for 1.5 s.
To demand a fence would have stranded a machine that is only renumbered.

**Test.** `tests/controller/namesake_test.cc` and `tests/interop/test_replaced_machine_takes_its_name_back.py`.

**Cost.** A node that returns at a new address may wait that long.
