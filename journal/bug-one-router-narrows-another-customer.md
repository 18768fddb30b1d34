# One customer's router lowers the MTU of another customer's circuit, on an underlay that is wide enough

Bug CT18. Open. Effect: routing.

**Found by** an independent test of the circuits, CT18.

**How it showed.** One router took only 1,500 bytes. Another customer behind that switch was then told that its 8,000 were too
big.

**Cause.** A narrow path is confirmed among probed routers only, and a circuit of plain hosts is no witness.

**Until it is fixed.** Set each circuit's `mtu` to what its router takes.

**Test.** `tests/interop/test_one_router_narrows_another_customer.py`. No fix has been tried.
