# The main job after the first fixes of 0.4.0

Topic: runs. `full-site-four-hosts` on one machine of 32 cores, after the fixes to the catalog, the route cache and the borders' targets.

**Question for a machine of 32 cores.** Does a full site still drain four hosts with no loss and no reset, and does it start as fast without huge pages? Eight cores cannot hold it.

It does. At 4a35d855 it passed five fresh seeds, with no lost packet and no reset. Three were played alternately with e2766c68, which has huge pages and none of those fixes, and passed too.

| seed | stolen, % | the start, s | the drain, s | bytes a route | hosts' CPU, s |
| --- | --- | --- | --- | --- | --- |
| 1104401 | 1.8 | 65.5 | 4.3 | 333 | 306 |
| 1104402 | 1.5 | 62.6 | 4.6 | 344 | 312 |
| 1104403: before; after | 1.5; 0.8 | 63.2; 63.0 | 4.6; 4.5 | 350; 333 | 298; 298 |
| 1104404 | 0.3; 0.4 | 59.6; 59.1 | 4.7; 4.2 | 351; 344 | 294; 297 |
| 1104405 | 0.2; 0.2 | 58.0; 57.0 | 4.2; 3.9 | 351; 348 | 285; 271 |

So nothing got slower without huge pages, and hosts take 1 to 5% less memory. The drain takes longer than [the 2.5 to 2.8 s of 0.3.0's `full-site`](../docs/performance.md), which drains two hosts; 0.3.0 was not played on this machine.

On eight cores, `scripts/demo` passed at dd72ddce. So did `scripts/upgrade 2e35e728`, which takes a small site with real routers from 0.3.0 and back: each of 10,760 pings was answered once. The step from 0.2.1 was not played.
