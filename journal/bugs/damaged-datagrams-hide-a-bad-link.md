# A link that damages a third of an owner's datagrams is never left, the site is `healthy`, and the metric says that a socket overflows

Bug OS4. Fixed. Effect: routing.

**Found by** an independent test of the kernel's and etcd's faults, OS4.

**How it showed.** 35% of an owner's datagrams failed their checksum. After 40 s it was still the owner, and no problem was shown.

**Cause.** The kernel's count of a socket's drops includes bad checksums, and the node takes them for its own overload.

**Fix.** A socket's drops are overflows only if its queue can have been full. Only reading shortens a queue, so the socket adds up what it reads without finding it empty, and needs no further system call.
On a node whose queue does reach half its buffer, or 4 MB, damage is still taken for overflow.

**Tried.** On paper, the kernel's own counter of checksum errors. It is for all of a machine's sockets together.

**Test.** `tests/runtime/event_loop_test.cc`: `ADamagedDatagramIsNoOverflow`; `tests/interop/test_damaged_datagrams_hide_a_bad_link.py`.

**Cost.** None.
