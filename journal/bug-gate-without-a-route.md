# A gate whose kernel has no route to a switch hands over too late or not at all, and a protected customer's sessions reset

Bug OS1. Open. Effect: routing.

**Found by** an independent test of the kernel's and etcd's faults, OS1.

**How it showed.** The gate's machine lost its route to a switch. BFD fell before the gate moved, and in user space it often did
not move at all.

**Cause.** `UdpSocket::send` counts every error as an overflow, and an overflow excuses all of the node's paths.

**Until it is fixed.** Drain an I/O node before you change its routes or firewall.

**Test.** `tests/interop/test_gate_without_a_route.py`. No fix has been tried.
