# A stalled BMP collector reset a customer's BGP session

Bug V6. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A customer that used 0.57 of 1 MB changed 100 routes while the collector did not read, and got Cease.

**Cause.** The queue for the collector counted toward `memory_mb`.

**Fix.** It is left out of the figure for the limit. It has a bound of its own.

**Test.** `tests/interop/test_bmp_faults.py`: `test_a_collector_does_not_cost_a_customer_its_session`.

**Cost.** A sandbox can take about 0.7 MB more than `memory_mb`.
