# Checking the new recovery, answers and upgrade from outside

Topic: runs. What independent tests of config, recovery, routes, the upgrade and a whole patch found at ebf50a0, and how the main job ran.

| check | result |
| --- | --- |
| Six recorded runs, with 115 faults and 17,119 acknowledged writes | No lost write, stale read, visible refused write or revived token. Nothing was acknowledged on one disk. |
| Six exports with restores; 29 questions of "protected"; 16 safe drains; nine dry runs | All were right. |
| `perch patch` of ten nodes, under BIRD and FRR with BFD at 3 x 100 ms | 13.3 s. None of 17,178 packets was lost, with no reset and no UPDATE. |
| The upgrade from a1e777d, stopping every node first | Forwarding stopped for the whole installation, 33 s. |
| The same with the controllers first, and then the other nodes together | It stopped for 1.1 to 2.5 s. Routers with BFD lost Perch's routes for about 2 s; switching BFD off first was worse. |

The programs were swapped without the package or systemd.

## Seen, and not fixed

- `perchd export` gave a different backup, with no error, for 53 of 350 flipped bits in etcd's database. Its values have no checksums, and neither have our records. A checksum belongs in the next stored format.
- A token that is made on an empty site is suspended by the restore that it calls. The manual now says to restore with the minted token.
- If the disk that holds a minted token is lost, the refusal still names its file.
- ARP replies that a sandbox's own policer drops counted against their next hops ([since fixed](bugs/policed-replies-kill-next-hops.md)). With 1,000 live static next hops and `control_pps: 200`, 119 routes were still missing after 54 s. With the default limit, 8,000 are fine.

## Routes and packets

At 04cacb7 and before, three recorded runs with BIRD, FRR and Linux had 62 moves, kills, pauses, cuts and restarts, and 792,000 packets. There was no reset, false withdrawal, duplicate or stranger's route, and
counters never fell unmarked. Only faults of I/O nodes lost packets, 106 at most. 3,000 fresh seeds passed. A three-minute audit failed while other tests shared its cores, and passed alone (seed 95117).

## The main job

Alternating runs on a 32-core virtual machine. Its host was shared, so the last column gives the seconds for which its CPUs were kept waiting, over both scenarios.

| commit | `drain-150`: seed, drain | bytes a route | `full-site`: seed, packets lost | waited |
| --- | --- | --- | --- | --- |
| a1e777d | 23849, 3.7 s | 242 | 8012, 0.6% | 325 |
| bb87446 | 3515, 4.2 s | 249 | 2784, 1.3% | 235 |
| a1e777d | 15398, 2.1 s | 229 | 11062, none | 1 |
| bb87446 | 8263, 2.1 s | 274 | 24610, 2.3% | 23 |
| a1e777d | 9633, 4.9 s | 245 | 4954, 1.2% | 388 |
| bb87446 | 26323, 3.1 s | 253 | 15005, 14.9% | 302 |

`drain-150` passed every time, with no loss. `full-site` passed only the once, and reset no session in any run. We feared a regression, and played the seeds 2784, 24610 and 11062 on both commits.
That machine waited 500 to 1,060 s, and all six runs failed: a1e777d lost 20%, 54% and 27%, and 5763cdf lost 20%, 19% and 17%. So the question is open. The gates' profiles differ little: counting and outer headers
raise `let_out_group` from 5.7% of the samples to 7.4%. But the busiest gate has no time to spare, so a few percent may matter.
