# Watching 30,000 customers from one core

Topic: testing. The lab asks each leader only for the placements that have changed, so that one core can watch 30,000 customers.

**The problem.** The lab's *operator* is the part that plays a scenario through the API, and notes where each customer
runs. It listed every customer of every site ten times a second, and built all configs as one tree. By arithmetic, not
trial, that is about 1 MB a listing and 2 GB of configs for `fleet.yaml`. It slowed its polling to a second to spare the
leader, but the verdict assumes that a move is seen at most 250 ms late.

**Choice.** `GET /v1/placements?since=` sends only what has changed. The leader finds the changes by comparing when it
is asked. Marking them where they happen would be cheaper, but "protected" depends on the liveness of three nodes, and a
forgotten mark would be a wrong answer. Configs are made 500 at a time, as text.

**Measured.** 109 `perch-lab node` processes on one busy machine: 12 sites of 2,500 customers with 3 sessions and 10
routes, 60 changes a second, 24 hosts draining at once, 45,000 moves. The operator peaked at 300 MB. Its record was
817 kB and the peers' at most 36 kB, and `report` took 0.3 s and 133 MB.

**Wrong guess.** That JSON would be most of the operator's time. Of its half a core, 52% was in libcrypto, since each
change opened a connection of its own. The stream of changes now shares connections, and the operator takes 17% of a
core, or up to 45% while patching (one run).
