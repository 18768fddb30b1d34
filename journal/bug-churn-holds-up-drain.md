# One customer's churn, or a source that slows, holds up a drain for ever

Bug K9, M14. Open.

**How it showed.** Routes announced again at 60 MB/s kept a 34 MB copy unfinished for 90 s, and it was never called blocked. A fast, quiet
machine can keep up, so there is a twin in virtual time.

**Cause.** The receiver is paced while nothing brakes the sandbox, and any bytes count as progress.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/drain_under_churn_test.cc`: `DrainUnderChurn.Ends`; `tests/interop/test_drain_under_churn.py`:
`test_a_host_is_emptied_though_one_customer_never_stops_changing_routes`.

**Until it is fixed.** Lower that customer's `cpu_percent`, or shut down its churning neighbour, for the drain.
