# The scenarios behind borders

Topic: runs. With `--backbone borders`, 14 scenarios have passed in real time and 12 more only in the simulator. Five have no pass, and the largest were not played.

Real runs had seed 4501, on a shared machine at a load of 60 to 110. The simulator played seed 1. Most of the passes are from just before
[the borders were strengthened](borders-and-the-120-seconds.md); those marked † are from after.

| | scenarios |
| --- | --- |
| passed in real time | `blackout`, `broken-moves`, `controller-link`, `cut-in-a-handover`, `first-drain`, `five-controllers`, `gate-move-cut`, `gate-uplink` †, `hub`, `mid-sized`, `mostly-ipv6`, `old-leader`, `old-routers`, `rejecting-firewall` |
| passed in the simulator, and failed in real time while short of CPU | `gate-silent` †, `noisy-neighbour` †, `overloaded-gates` †, `nothing-left` |
| passed in the simulator, and not played in real time | `flood-at-slow-gates`, `flooded-drain`, `gates-fail-on-one-machine` †, `hosts-stall-together`, `overload-is-not-healthy`, `partition` †, `short-fuse`, `slow-leader` † |

`gate-uplink` had first failed, with five labs on four cores.

## Without a pass

- **`two-sites-cut-off`** met all its limits twice, those on the mesh included, but the lab offered only 95 and 96% of its load.
- **`coming-and-going`** sent customers 2 and 9 unexplained updates in two runs by itself, each to a customer that had just been added. They were older states of routes that had changed during its arrival.
  The likely cause is that the lab ends an arrival when both borders have acknowledged the table, though one has yet to pass it on. That was not confirmed, and the checker was left as it is.
  With five labs on four cores it also had resets, and packets that left by withdrawn routes. That was before G352 was fixed, and was not traced.
- **`controllers`** lost no packet and reset no session, but was cut off while two full tables were still behind with their config. It had 8 unexplained updates to one customer.
- **`hostile-customers`** once ended with the flooder's routes not yet withdrawn and a stall of 34 ms, and once lost packets on four cores.
- **`nearly-full`** cannot hold the borders' four copies of 63 MB, so it never reached time 0. The file now gives its hosts that much more with borders. In its one run since, etcd did not start.
  The planner keeps no room for a border to grow by its customers' `expected_routes`.

## Limits for the borders' sessions

The lab's mesh lies beyond the borders, so its limits apply unchanged. `reflector-reboot` allows each of 7,000 customers a reset; with borders it allows 16 in all, which has not been played.
The lab did not yet [join sites border to border](the-fleet-with-joined-sites.md). `tests/border/losses_test.cc` cuts two such sites apart in virtual time, and found [G463](bugs/border-session-flaps-after-a-long-cut.md).
