# After its uplink device is made again, an I/O node forwards on its one thread, while `perch nodes` says `tc` and the site is healthy

Bug GT7, PB7. Open. Effect: status.

**Found by** an independent test of the gates, GT7, and an independent test of other routers' faults, PB7.

**How it showed.** An uplink was made again. All packets then went to the node's socket, and `perch nodes` still said `tc`.

**Cause.** The kernel program is attached once, by the device's index, and nothing notices its loss.

**Until it is fixed.** Restart an I/O node after its uplink or its `clsact` qdisc has been made again.

**Test.** `tests/interop/test_uplink_made_again.py`. No fix has been tried.
