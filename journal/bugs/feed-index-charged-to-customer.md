# A customer at 42% of its memory limit lost a session when a router connected

Bug R4. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** With 500,000 prefixes in 5.5 MB and `memory_mb: 13`, a second router got Cease.

**Cause.** A feed's index was taken to add two thirds to a table at most, but adds 30 bytes a prefix, and it counted
toward the limit.

**Fix.** A feed starts only if the index's real size fits, and the index is not held against the limit afterwards.

**Test.** `tests/interop/test_memory_limit.py`: `test_a_router_that_connects_closes_no_session`.

**Cost.** A table with few paths and a tight limit is swept, which packs UPDATEs worse.
