# Looking inside a sandbox

Topic: operating. Traces run the real forwarder, captures are taken at the gate, and pages are made in slices.

Measurements are from a shared machine at a load of 40 to 200 on 32 cores, one run each unless said. All else was
argued.

## Pages of routes

A page of 500 routes was made in one go, between two packets. Paging through a million routes lost no packet, so the
test passed, but the thread's CPU clock showed what each page did to every customer on the host (50,000 routes):

| rows at a time | median | 99% | longest |
| --- | --- | --- | --- |
| 500 | 4,262 µs | 4,763 µs | 6,103 µs |
| 20 | 105 µs | 192 µs | 515 µs |

Smaller pages would have cost 25 times the round trips. So the host keeps the page and makes it 20 rows to a round.
[Rows later proved to be the wrong unit](bounded-queries.md).

Pings every 2 ms could not show the gain on that machine. While a million routes were paged through (25 s before, 27 s
after), none of about 10,000 was lost; the median went from 0.40 ms at rest to 0.53 before, and from 0.51 to 0.57 after;
the 99th percentile went from 3.2 ms to 6.8, and to 6.6. A further run gave 1.9 and 10.2 ms. With the CLI and the
controller held to other cores than the host and the gate (`taskset`, by hand), the median went from 0.63 to 0.64 ms and
the 99th percentile from 1.1 to 3.2. So much of the tail seems to be their competing for cores; the rest was not
explained. `PERCH_INTEROP=full pytest -s tests/interop/test_full_table.py -k paging` repeats it.

## Trace

A second description of forwarding would drift from the first. So the real `Passage` runs, on a twin of the forwarder
with a copy of its meters, and notes each stage that it enters. Every packet pays a test of a null pointer at each
stage: the best time of `sandbox_bench forwarding` was 198 to 209 ns with the tests and 200 to 214 without, in four runs
each. The first version dropped every traced packet as `not_for_us`: the sender's MAC that it made up was the one that a
site's first customer gets.

## Explain

The table keeps a verdict for each path and nothing of what it sent. Keeping reasons would cost every route memory, so
they are worked out again by the same policies and the same renderer. The test holds the result against what a BIRD has
really received.

## Ping

In the control plane an echo would survive a move, but would need journalled inputs and saved state. A ping lasts a
millisecond, so it belongs to the data plane, and one that meets a move says `moved`.

## Capture

- *At the owner* it would miss what the gate drops and what a stand-in forwards, and would have to follow every move.
  **The gate** sees all, and moves less often. While somebody is capturing, the leader's order to a new gate says so,
  and it records from its first frame.
- *A stream from the gate to the operator* would be faster, but needs a listener, a way in and tokens on every I/O node.
  **Polling through the leader** needs nothing new. Under a flood of about 75,000 frames a second it delivered 5,000 a
  second and counted the rest as missed. There is no filter at the gate, so `--circuit` does not help with that.
- A lease ends a capture whose reader has gone. Without a capture, a frame pays one test of a pointer.
