# After a narrow detour of two seconds in the underlay, full-size packets vanish and BGP resets again and again, for up to ten minutes

Bug OS3. Fixed. Effect: routing.

**Found by** an independent test of the kernel's and etcd's faults, OS3.

**How it showed.** After 2 s of a narrow detour, packets of 1,500 bytes were lost for as long as was watched, and the site was
`healthy`.

**Cause.** The sockets obey the path MTU that the kernel keeps for 600 s. The probes ignore it.

**Fix.** The VXLAN ports use `IP_PMTUDISC_OMIT`, and the kernel program ignores a learned MTU, so both go by Perch's own measurement. Neither sets DF any more, but on padded probes.

**Tried.** On paper, `IP_PMTUDISC_PROBE`, which sets DF. A narrow underlay that cannot be measured, to a switch that reassembles, works by fragments, and would have stopped.

**Test.** `tests/runtime/event_loop_test.cc`: `SendsOutsideWhateverPathMtuTheKernelRemembersAlsoAfterAProbe`; `tests/interop/test_kernel_remembers_a_narrow_path.py`.

**Cost.** The kernel program draws a random IP identification for each packet; that was not timed. An `mtu` on an I/O node's route no longer makes it fragment.
