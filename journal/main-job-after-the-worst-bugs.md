# The main job, after the fixes for the worst bugs of 0.2.0

Topic: runs. At 524488c0, `drain-150` passed with borders on three fresh seeds, once beside 180,000 foreign RDs.

Each ran once, alone on 32 cores. None reset a session, or lost, duplicated or reordered any of its 20 million packets.

| seed | foreign RDs | drain | longest stall | slowest route |
| --- | --- | --- | --- | --- |
| 14605 | 180,000 | 5.94 s | 29 ms | 589 ms |
| 30758 | 0 | 2.10 s | 16 ms | 460 ms |
| 22213 | 0 | 2.42 s | 11 ms | 607 ms |

These were not alternated with 9a66ff08, so they do not say what the fixes cost.

The test of `scripts/upgrade` took a small site from 9a66ff08 to that commit and back. Each of its 6,898 pings was answered once.
