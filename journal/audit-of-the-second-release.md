# The audit of release 0.2.0

Topic: runs. What the audit was taught for gates' tables, borders, EVPN, two builds and racks, and every run of it.

[The audit's README](../tests/audit/README.md) has the episodes and the checks.

## What it could not see

| gap | what it does now |
| --- | --- |
| It had no borders, though they are a site's default. | They are its default too. It records the sessions on both sides of each border, and excuses a border's reset only by that border's own faults. |
| The lab, which supplied the load, has gateways at the same addresses as the edge's, and a border would reach both. | Ten VPNs of two customers each are the load, with 120,000 routes and 4,000 packets/s. `--direct` keeps the lab. |
| Its packets used only routes that never change, so a gate's table could be stale unseen. | A packet follows each announcement, withdrawal and tightened ACL, as soon as a router has the segment. |
| A host's failure excused 1 s of loss, though data now waits for no host. | It excuses none. |
| A switch that learns stops sending to a paused gate, so its kernel could go on forwarding unseen. | The switch sends every I/O node packets of its own. In all eleven takeovers the old gate stopped 16 ms or more before the new one began. |
| A cut uplink was a firewall rule at the gate, and packets that the kernel forwards pass no firewall. So that fault had become lighter. | The edge drops what it sends. |
| Beside a second run, nodes waited for a core in 122 s of 136, which excused nearly all. | Nodes are put before the audit's own processes. The next such run had 5 s. |

The short runs of `scripts/test` keep direct peering and their priorities, and gain no check.

## The runs

All ran on six cores of a shared machine, with gates forwarding in tc. Most shared those cores with another run. The audit's own machines were then
sometimes too late for an episode, which fails a tour for `substance`.

| build | run | seed | verdict |
| --- | --- | --- | --- |
| c0158eb | four episodes, `--evpn` | 38860 | None: the capture began too late, and the checker failed on it. |
| c0158eb | `tables` | 94426 | Failed by the audit's own mistake: its probes went to the wrong port. |
| c0158eb | `borders`, `store`, `brief` | | Stopped early, to mend the audit. |
| c0158eb | `tables`, `--evpn` | 36910 | No violation. |
| c0158eb | `borders` | 79783 | **Failed:** a live route was withdrawn five times, and lost packets for 67 ms (1). Five episodes were left out, as the audit's gateways had no route to three customers, for whom the borders waited 75 s. |
| c0158eb | `store` | 53782 | **Failed** for three `false_state`, two of them by the audit's mistake (4). |
| c0158eb | `borders` | 89017 | Failed for two episodes that were left out while B recovered (2). |
| c0158eb | `twice` | 52738 | **Failed** in its last episode: a customer and a border were down for 19 s. That is [a known limit](bugs/owner-standby-and-controllers-lost.md), which the audit does not excuse. |
| c0158eb | `around` | 7405 | Failed: one episode was left out, and only one machine played another, which gave two `false_protection`. |
| c0158eb | `racks` | 28840 | Failed: one episode was left out, and the audit did not start the patch. |
| c0158eb | `tables` | 81121 | Failed for four resets, by the audit's mistake (5). |
| c0158eb | `test_audit.py` | | One of three tests failed: beside that run, `overload` was left out. It no longer waits for the API. |
| c0158eb | `racks` | 96751 | **Failed: the patch stopped** (3). Neither lost rack reset a session. |
| c0158eb and a later working tree | 15 minutes, two builds | 38092 | Failed only for `substance`: faults touched every deletion of the guest. 72 faults, 1,249 moves. |
| ecca472 | `lasting` | 23755 | No violation. |

1. **Sandboxes drop a restarted border's routes at once while the other border is up,** though the manual said that they keep them for 115 s. Only A had
   the far PE's routes, which the manual advises against. Both now have them. That is lighter for Perch here, and stricter where one border is lost for long.
2. **B's renewal of its own sessions was logged as the path's fault,** "connection timed out" ([G550](bugs/renewed-session-is-blamed-on-the-path.md)). B had also waited its whole 75 s, it seems for a customer that
   was deleted during its outage. That is within the promise. A recovering border no longer holds up an episode, or prolongs an excuse.
3. **`perch patch` stopped when a customer was deleted under it** ([G551](bugs/deleted-customer-stops-a-patch.md)). Fixed in 2b04fff.
4. A customer that was shown with no session of none counted as shown with all its sessions. The doctored records still fail.
   **The third stands:** after a restore, a customer whose owner was cut off from its gate was shown as `down`, but with all four sessions, 18 s after a border had closed one. It has no test.
5. A cut between owner and shadow and the owner's crash counted as one failure, though the API had called the customer unprotected between them.
   A reset is excused only if it had. A review found the first form of that excuse wider than it said, and it was narrowed.

## After the last change

All at 59a8e24, with borders. The half hour had six cores to itself. Its seed was the first one drawn whose schedule ends within the 30 minutes.

| run | seed | verdict |
| --- | --- | --- |
| 30 minutes | 18949 | **Failed, with eight violations** of three causes; see below. |
| `tables`, with `--evpn` and c0158eb as the other build | 23026 | No violation. |
| `racks` | 14794 | No violation. |
| `borders` | 48163 | No violation. |
| `store` | 43204 | No violation. One customer was down for 28 s, which is excused: during a restore, a partition parted its gate and shadow from its owner and standby. |
| 24 pauses of gates among 50 drains, aimed at G591 | 8896 | No violation, and no packet lost. |
| `around` | 93592 | No violation. |
| `heavy` | 8047 | No violation. |

**The half hour.** It had 191 faults, 452 drains and 4,025 moves. There was an excuse for a loss in 26% of the time, and for some session's reset in 45%. The causes are read from its diaries and logs. Nothing was changed for them, and it was not repeated.

| at | violations | cause |
| --- | --- | --- |
| 689 s | A customer lost packets for 2.2 s, and both its routers' sessions, whose hold time is 3 s. | A partition parted its gate and shadow from its owner and standby, and the two running controllers from each other. That is [the known limit](bugs/owner-standby-and-controllers-lost.md). The cut-off leader also logged a repair that it cannot have committed; that was not examined. |
| 250 s | The deleted guest "came back" to both routers. | Probably the audit's mistake. It was deleted 14 ms after a restart, and sent its Cease before the sessions were up, so the routers' first KEEPALIVE would have come after it. The capture was not read. |
| 1,148 s | Three drains failed "with no fault". | The audit's mistake. All controllers were down. Their machines then lost power, so none noted when that fault ended, and it counted for no time. |

`brief`, `long`, `lasting`, `twice`, the probes and any long run with `--direct` were not played on it.

[Interop's](../tests/interop/README.md) full form ran once, in two parts: 372 passed, 36 were skipped, one failed as is expected of it, and **one failed.**

## Changes to other tests, reviewed

| change | verdict |
| --- | --- |
| G490's mark on the audit's test | **Weaker.** It excuses any few seconds in which FRR lacks routes after all forwarders restart, whatever the cause, and the doctored records are then not tried. It excused nine violations, of which only eight are printed; now eight. |
| The EVPN test keeps up its loop (9b564e6) | As strict. The assertion and its limit are the same. |
| A border's undelivered changes are excused for a hold time at most (0c28f9c); the lab follows a border's window for every customer (d026119) | Stricter; the same rule, which now applies more often. |
| A new customer's routes do not change until they have passed both borders (6e20c81) | **A lighter load.** |
| `nearly-full` with borders has hosts of 281 MB (9e05102, 04e85d8) | **Lighter, and changed after it had failed.** It had named 274 and run with 200. The sum is right, and the limit without borders is the same. |
| A wrong exit is excused only by a change that leads there, or by an unheard session (3e233cc) | Stricter in the first part. **The second is a new excuse,** of 11 s, and holds even if that session never ends. |
| A border may be silent behind a sandbox's closed window (3dc28bc) | **A new excuse,** the same as with direct peering. Its opposites are tested. |
| A static route with BFD is followed in the gate's table after a crash (ecca472) | **Weaker where the gate has no table:** the route now waits for BFD, which the old test forbade. |
| `test_abandoned_change.py` lets its late request fail to be sent (64a4dfb) | **Weaker:** on a slow machine it tries nothing. The audit's `late_request` does. |
| The lab's cards and shards (174f4ef) | No check changed, but figures under `port: xdp` are not comparable with earlier ones. |
| Waits for BFD, counters and missing keys; a reflector's unknown callers; a second record for the guest's doctorings | As strict. |
| The lab's config changes wait for its peers' machines (59a8e24) | It excuses nothing, but changes are fewer while such a machine lags. |
| Only a record that 0.1.0 stored need be read (a94fc64) | As strict for records. A running 0.1.0 controller's standing is no longer read or tested; the upgrade stops them all. |
