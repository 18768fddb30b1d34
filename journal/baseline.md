# The baseline

Topic: packets. The commit against which later speed is measured, and its figures.

All later speed is measured against commit **35a06df** (`35a06dfdf6bb9b267aaefad4132d8acdc0ecd1c5`), the first on which
`first-drain.yaml` and `drain-150.yaml` were both run and passed with three seeds. It already has standing shadows.

```
build/bin/perch-lab run scenarios/drain-150.yaml --seed N --no-pin
```

One 32-core machine, shared with compilers, with the lab given priority over them. Bundled framing.

| `drain-150.yaml` | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| resets, unexplained updates; packets lost, duplicated, misdelivered, reordered | 0 | 0 | 0 |
| packets sent | 20,401,367 | 20,304,729 | 20,333,739 |
| `drain_s` (first goal: 30) | 4.36 | 2.98 | 3.37 |
| `bytes_per_route`, both copies (first goal: 200) | 145 | 149 | 144 |
| `worst_stall_ms` | 51.8 | 32.8 | 27.5 |
| `route_delay_p99_ms`, `route_delay_max_ms` | 23.6, 95.4 | 12.8, 46.5 | 14.3, 62.7 |
| `delay_p50_us`, `delay_p99_us` | 736, 7,424 | 512, 5,120 | 544, 5,120 |

`first-drain.yaml` drained in 0.10, 0.12 and 0.10 s, with the same zeros.

The same commit had been run once before without that priority, on a machine with a load of 60 to 70. It lost nothing
and reset nothing then either, but the drains took 6.75, 3.46 and 24.64 s, and seed 3 missed the scenario's limit on
`route_delay_max_ms` with 1,548.

Compare with neither set. [docs/performance.md](performance-runs.md#against-the-baseline) has this commit and a later
one in alternating runs on an idle 32-core machine. There this commit's longest stall was 14 to 27 ms, about half of
that above.

## What stood in the way

Routes took up to 8.8 s to get through while a full table was being copied. The copy was taken from the shadow to
spare the owner. But the shadow replayed one journal batch for each chunk that it sent, so it fell behind, and an
owner waits for a shadow that is behind. Replay now goes first.
