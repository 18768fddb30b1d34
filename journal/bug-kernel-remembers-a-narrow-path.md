# After a narrow detour of two seconds in the underlay, full-size packets vanish and BGP resets again and again, for up to ten minutes

Bug OS3. Open. Effect: routing.

**Found by** an independent test of the kernel's and etcd's faults, OS3.

**How it showed.** After 2 s of a narrow detour, packets of 1,500 bytes were lost for as long as was watched, and the site was
`healthy`.

**Cause.** The sockets obey the path MTU that the kernel keeps for 600 s. The probes ignore it.

**Until it is fixed.** Run `ip route flush cache` on the I/O nodes after such a detour.

**Test.** `tests/interop/test_kernel_remembers_a_narrow_path.py`. No fix has been tried.
