# Checking the new recovery, answers and upgrade from outside

Topic: runs. What an independent test of config, recovery, the upgrade and a whole patch found at ebf50a0.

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
- Controllers that wait to join can evict a learner that was added a second earlier. It joins again.
