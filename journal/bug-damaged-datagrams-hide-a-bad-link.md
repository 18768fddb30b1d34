# A link that damages a third of an owner's datagrams is never left, the site is `healthy`, and the metric says that a socket overflows

Bug OS4. Open. Effect: routing.

**Found by** an independent test of the kernel's and etcd's faults, OS4.

**How it showed.** 35% of an owner's datagrams failed their checksum. After 40 s it was still the owner, and no problem was shown.

**Cause.** The kernel's count of a socket's drops includes bad checksums, and the node takes them for its own overload.

**Until it is fixed.** Look for checksum errors on a node whose `perch_socket_overflows_total` rises while it is idle.

**Test.** `tests/interop/test_damaged_datagrams_hide_a_bad_link.py`. No fix has been tried.
