# The long checks before 0.3

Topic: runs. All 35 planted faults were caught, and the upgrade and the package passed. One cell of interop failed, and 6 of 31 scenarios on their first run. Two of those led to fixes, and four had too few cores.

All ran on four shared cores of a virtual machine, of whose time about a tenth was stolen when we looked.

| check | commit | result |
| --- | --- | --- |
| `scripts/mutate` | c1bbafc8 | 35 caught. `second-loss-restarts-the-clock` lacked the `--backbone direct` that [it needs](planted-faults.md#with-borders-as-the-simulators-default). Its first search was stopped after 63 seeds had missed it; mended, it is caught at seed 21. All still apply at fee650e2. |
| `scripts/interop`, 8 at a time | c1bbafc8¹ | 372 passed, 36 skipped, 1 expected failure. **`test_md5[gobgp-moving]` failed:** a gate went back to its standby just after a move ([L14](bugs/faltering-switch-moves-busy-gates.md)). It was not run again. |
| `scripts/upgrade af2ea8cd` | c1bbafc8¹, fee650e2 | passed both times |
| `scripts/demo` | fee650e2 | passed |
| the package | fd3cb450, fee650e2 | passed both times |

¹ Before its rebase, which brought in only unused fields of reports.

The package was installed with `dpkg` on an overlay that hid the checkout. Eight nodes in network namespaces ran the unit's commands as the user `perch`, with its capabilities; systemd and ssh had stand-ins.
The manual's commands made the site and attached BIRD. Every host and I/O node was drained, and all nodes were patched. No session was reset, and all of 2,485 and 2,643 pings were answered. The tarball's lab passed `first-drain`.

## Scenarios

With seed 287811 and each file's backbone, not pinned.

| commit | passed |
| --- | --- |
| fd3cb450 | `controller-link`, `five-controllers`, `gate-move-cut`, `old-leader`, `rejecting-firewall` |
| c1bbafc8¹ | `bad-network`, `broken-moves`, `coming-and-going`, `cut-in-a-handover`, `flood-at-slow-gates`, `flooded-drain`, `gate-uplink`, `hosts-stall-together`, `hub`, `mid-sized`, `mostly-ipv6`, `nearly-full`, `nothing-left`, `old-routers`, `overload-is-not-healthy`, `shared-vnis`, `short-fuse`, `two-sites-cut-off` |
| fee650e2 | `first-drain`, `joined-sites-cut-off` |

| failed | a node waited for a core | how |
| --- | --- | --- |
| `partition` | 24% of the time | One customer was down for 20 s: [RU2](bugs/relieved-gate-is-sent-back.md). It passed with the fix. |
| `blackout`, at fd3cb450, with two other labs on two cores | 57% | The lab offered 93% of its load: [RU1](bugs/lab-drops-the-load-that-it-missed.md). It passed with the fix, but on four cores and with no stall, which proves nothing about the fix. |
| `hostile-customers` | 52% | A stall of 23.8 ms, against 20 |
| `noisy-neighbour` | 63% | The drain took 44 s, against 20, and a route 3 s, against 1. Nothing was lost. |
| `gate-silent` | 48% | Overloaded gates: 59 resets, all that were listed by BFD, and 0.4% of packets lost. The first reset came before any fault. |
| `controllers` | 78% | Routes were up to 55 s late, so 71 changes of config were never seen before the next replaced them. [None was undone](admitted-failures.md#seen-before-03). Routers got 16 unexplained updates; those listed were of one route that the reflectors had announced 14 s before, which was not traced. The lab offered 78% of its load. |

The last four do not fit four cores. That alone is their cause as far as we know, but none was played on more.

**Not played,** as they need more cores: `asbr-lost`, `borders-lost`, `busy-gates-patched`, `crash-80*`, `double-site`, `drain-150*`, `full-site*`, `gate-drained-at-peak`, `large-site`, `overloaded-gates`, `reflector-*`, `slow-hosts-under-churn`,
`slow-leader`, `ten-million`, `*-on-one-machine` and `twinned`. Nor were those for several machines.

## The long tests

They ran once, at adbeba58, 14 at a time and beside the other stages and a build, on a machine with no idle time. 675 passed, 21 failed as expected, 25 were skipped and **26 failed.** The scenarios that need a whole machine are among the skipped.

| failed | why |
| --- | --- |
| 9 | They need builds of 0.1.0 or 0.2.0, which were stopped for want of time. So they did not run. |
| 2 | `test_ninth_partner_admits_strangers` had a shared service with no policy, which is now refused. It is mended, and passes. |
| 3 | `test_slow_cache_*` expected a restarted host to have no RPKI data, which hosts now keep on disk. They are mended, and pass. |
| 12 | Resets, losses or reordering, in cases that want four quiet cores each. They were played again on four cores each, beside only idle work: ten passed, the flood's was skipped, and **one failed again.** |

That one is `test_control_none_is_if_the_hosts_are_dead_for_as_long`. With all of a site's hosts dead for 50 s, a router in a joined site was withdrawn 8,186 and 8,646 of 50,000 live routes, and lost at most one packet.
A third run, between those two, passed. It was later traced to [CV1](bugs/cover-comes-before-the-routes.md).

An independent record of clients was made three times on the last build. Those of gates' faults and of two nights held. That of mixed faults, with seed 4100001, **did not,** and is not traced either.
One router's session was reset, with no event, 7 s after a double fault had ended. Border A also lost two sessions to a fault in a move.
