# A test's shaper dropped its router's BFD

Topic: testing. A reset under a full table's feed most likely came of the test's own shaper, which BFD now passes.

**Problem.** `test_it_goes_from_bird_to_frr_while_both_sandboxes_move_every_second` once had a session reset. BIRD logged an unknown BFD session 1.4 s into the feed, and both I/O nodes had lost
their probes to it. Either a move had broken promise 3, or the test's own 2 Mbit/s shaper had dropped BFD. The sandbox gives BIRD 900 ms, as the test's multiplier of 10 counts only the other way.

**Experiment.** `tests/interop/shaped_bfd_experiment.py` plays the first 5 s of that feed at a1e777d, and captures BFD on both sides of the shaper.

| shaped | BIRD's TCP | moves | runs | in which the shaper dropped BFD | longest gap behind it, ms | both I/O nodes lost their probes |
| --- | --- | --- | --- | --- | --- | --- |
| everything | BBR | no | 172 | 25 | 763 | 169 |
| everything | BBR | yes | 71 | 6 | 539 | 71 |
| everything | Reno | in 10 | 34 | 0 | 468 | 33 |
| only TCP | either | yes | 27 | 0 | 277 | 0 |
| **all but BFD** | BBR | yes | 20 | 0 | 270 | 20 |

BIRD sends every 270 ms at most. Every drop was in the feed's first second, when BBR's start overfills the queue; four runs lost more than one packet. The lost probes say nothing: they wait in the same queue in nearly every run.

**No run reset a session by chance,** so the last step was forced. With no move, and BFD also dropped from 0.45 to 1.1 s, the sandbox declared the session down in three runs of six, at 1.1 to 1.5 s. In the one at 1.5 s BIRD logged the same "unknown session id".

So the shaper drops BFD at the right moment, no more often with moves than without, and a few drops in a row give the same log. In 128 runs with moves, BFD never fell. That points to the shaper; the one failure itself left no capture.

**Wrong guess.** That a slow BIRD, whose small segments fill the queue to its last byte, makes it worse. With the feed spread over 1 or 3 s, 36 runs lost no BFD packet.

| option | verdict |
| --- | --- |
| A longer BFD time, or Reno | Rejected. The first is less strict, and the second leaves BFD in the queue. |
| Shape only TCP | Rejected. The moves would no longer happen while probes are lost. |
| **Let only BFD pass the queue,** as a real router does | Chosen. The rate, the queue, the timers and the assertions are as they were, and BFD must now be up at the end. |
