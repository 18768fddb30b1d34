# One customer's router lowers the MTU of another customer's circuit, on an underlay that is wide enough

Bug CT18. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT18.

**How it showed.** One router took only 1,500 bytes. Another customer behind that switch was then told that its 8,000 were too
big.

**Cause.** A narrow path is confirmed among probed routers only, and a circuit of plain hosts is no witness.

**Fix.** A limit that only one customer's routers show holds for that customer alone, at the gate and at its host. The status says that it may be those routers' own.

**Tried.** On paper, setting no limit while another customer has a wider circuit. An idle circuit would then have hidden a truly narrow underlay from the customer that measures it.

**Test.** `tests/io/reachability_test.cc`: `OneCustomersLimitHoldsForNoOtherUntilASecondShowsIt`; `tests/interop/test_one_router_narrows_another_customer.py`.

**Cost.** Behind a truly narrow path, a second customer gets no ICMP until one of its own stations has been probed. The gate's list of limits has a new kind of entry, which a host of the last release reads as no limit, so there the old fault remains.
