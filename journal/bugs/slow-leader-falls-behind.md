# A slow leader fell behind without limit

Bug L2. Fixed. Effect: overload.

**Found by** a review from outside, at d166386.

**How it showed.** In `scenarios/slow-leader.yaml` no move was made for 135 s, the patch gave up, and config took 136 s. Nothing was lost or
reset.

**Cause.** Nodes sent reports and figures by their own clocks, and only the kernel's buffers held them back. The leader read for 300 us, about one
report, between two slices of planning. So its ticks came while reports lay unread, it took those nodes for silent, and planned their customers
all the more.

**Fix.** Each Lead says which report has been read, and a node holds back once a few are unread (`node/report_window.h`). Figures come once in
twenty of the leader's ticks, and time spent planning puts off the next tick, so routine work shrinks with the leader's speed. A controller
reads all its streams before it is polled. A copy is judged by its host's latest figures, not by its latest report.

**Test.** `tests/node/report_window_test.cc`: `Reporting.*`; `tests/scenarios/test_steps.py`: `slow-controllers`, whose drain took 39 s and now
takes 10 to 23 with a leader that runs 3% of the time. `scenarios/slow-leader.yaml` itself, with seed 90217, failed on five busy cores, where packets were lost, and passed on twelve: the patch took 59 s, and config 0.5 s. A leader that is
slower still can lose its nodes' streams: see [I3](starved-leader-loses-streams.md).

**Cost.** New fields in Lead and Report. A slow leader's figures are older, by as much as it is slow. A node whose Leads are held up for over
400 ms stops its routine reports until one comes.
