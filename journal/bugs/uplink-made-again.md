# After its uplink device is made again, an I/O node forwards on its one thread, while `perch nodes` says `tc` and the site is healthy

Bug GT7, PB7. Fixed. Effect: status.

**Found by** an independent test of the gates, GT7, and an independent test of other routers' faults, PB7.

**How it showed.** An uplink was made again. All packets then went to the node's socket, and `perch nodes` still said `tc`.

**Cause.** The kernel program is attached once, by the device's index, and nothing notices its loss.

**Fix.** Each second, and at each change of a link or route, the node checks that its program is on the device that has its address, and attaches it again if not. While it cannot, `perch nodes` says `udp`, and why.

**Test.** `tests/offload/offload_test.cc`: `ComesBackOnADeviceThatIsMadeAgain`, `AFilterThatOtherSoftwareRemovesComesBack` and `SaysWhyItCannotFollowItsAddress`; `tests/interop/test_uplink_made_again.py`.

**Cost.** One new field in a node's report.
