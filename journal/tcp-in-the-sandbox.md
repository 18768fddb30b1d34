# TCP ends in the sandbox

Topic: ownership. TCP is our own and plain data; the kernel's `TCP_REPAIR` was the runner-up.

## The problem

A BGP session is a TCP connection. If a sandbox is to move, or to outlive its host, without the peer noticing, the
connection must go with it: sequence numbers, unacknowledged bytes, half a message. For a crash there is a second need.
No ACK may leave before the shadow has the bytes that it acknowledges, or the peer will never send them again.

## Whose TCP

These were measured before building, one run each unless a count is given.

| option | what was found | verdict |
| --- | --- | --- |
| The kernel's, moved with `TCP_REPAIR` | 22 us a socket, and 294 kB for the namespace that each customer's addresses need. Needs `CAP_NET_ADMIN`. ACKs can be held only with netfilter. No virtual time. | the runner-up |
| Our own, as plain data | A prototype was moved under BIRD in mid-table, hold time 3 s, with and without MD5: up in 8 of 8 runs. | chosen |
| Our own, without reassembly | With segments dropped in the handover, 4 of 5 transfers crawled. With a queue, 3 of 3 finished. | reassembly stays |
| A user-space stack such as lwIP | Not tried. Argued only: global timers and pools, and no way to save one connection. | |

A namespace alone is over four times what an idle sandbox may take in all. What decided it, though, was the journal: a
TCP that is a pure function of its inputs is kept equal on the shadow by replaying them, with no code for replication.

## The runner-up, built

`experiments/tcp_repair/run` grafts a session from one network namespace to another with `TCP_REPAIR`. BIRD is the peer,
with a hold time of 3 s, and 100,000 routes pass each way over 2 Mbit/s. Three runs on a busy machine; the prototype is
Python.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| both tables whole, no reset, with no move | 12.0 s | 12.1 s | 12.0 s |
| the same with four moves | 14.2 s | 14.1 s | 14.1 s |
| lifting and setting down the socket, median | 332 us | 305 us | 342 us |
| unplugged for, median | 9 ms | 3 ms | 3 ms |
| taking over from a checkpoint, with nothing sent since | survived | survived | survived |
| from a checkpoint 400 ms old | lost | lost | lost |

The transfer is timed in steps of 2 s, so the first two rows say only that the moves cost between nothing and 4 s. In
four later runs the session from the 400 ms old checkpoint was lost twice, and twice still stood after 5 s. Why was not
traced.

It works for a planned move. Two things count against it.

- **The kernel does not hand over what it has learned of the path.** Our first version moved every 0.5 s. Its sending
  stopped for good, and BIRD's hold timer ran out. We take the cause to be that a restored socket has no round-trip
  sample, and waits 1 s to repeat what was lost in the move; with a move every 2 s it passes. Perch's own TCP keeps its
  timers, and passes 50 moves with the same peer and hold time (`tests/interop/test_moves.py`).
- **It is no help in a crash.** The kernel acknowledges bytes that no checkpoint has, and the peer never sends them
  again. To mend that, every ACK would have to wait in netfilter for a checkpoint. That was not built.

## How much TCP

It must stay quick under 5% loss, as a table that crawls holds up keepalives behind it. Each row changes one thing.
The figure is virtual seconds for 13 MB over the test link (`tests/tcp/link.h`): round trip 1 ms, and 5% each of loss,
duplication and reordering both ways. Median and range of 21 seeds. With no faults, every row takes 0.20 s.

| | peer with SACK | peer without |
| --- | --- | --- |
| **as built** | **1.44** (1.35 to 1.75) | **2.12** (1.89 to 2.56) |
| no tail loss probes | 2.93 (2.06 to 4.54) | 7.12 (5.15 to 9.57) |
| window halved on loss, down to 2 segments, instead of cut to 0.7, down to 4 | 1.96 (1.82 to 2.41) | 2.56 (2.37 to 3.60) |
| strictly one ACK a round, instead of up to 4 while there is a hole | 1.59 (1.45 to 1.89) | 3.09 (2.80 to 3.60) |
| RFC 6298's least timeout of 1 s, instead of 100 ms | 1.44 (1.35 to 3.45) | 2.14 (1.89 to 5.00) |

The probes matter most. The short timeout does nothing for the median, which was a surprise; it is kept for the worst
run, and for a lost keepalive, which no probe covers and which must be repeated well inside a 3 s hold time.

Losses are found by one rule, RACK's: a segment is lost when a later one has arrived. It needs a record for each segment
in flight, but those exist only while data does, and they also give round-trip samples without the timestamp option.
RFC 6675's scoreboard was not tried; it does not find a lost retransmission.

## What it costs

An idle connection is 176 bytes, with no buffers and no timer. CPU seconds for 13 MB on each of 28 connections, written
4 kB at a time, checksums included; median of three on a shared machine:

| | sending | receiving |
| --- | --- | --- |
| MSS 1,460 | 0.08 | 0.08 |
| MSS 8,960 | 0.06 | 0.05 |
| MSS 1,460 with MD5 | 0.75 | 0.74 |

So MD5 is nine tenths of the cost when it is on. The first run without it took 0.21 and 0.37; we did not find out why.

Against Linux over a veth pair, with the same faults, 1 MB each way arrives intact in both families, with and without
MD5, across our sequence wrap (`tests/tcp/linux_test.cc`).

## Wrong guesses

- The first version sent no probe while only one segment was in flight, as its ACK might merely be delayed. But that is
  just what is left when the last segment of a burst is lost, and the test of that case waited out a timeout. Now only a
  segment that was alone from the start goes unprobed.
- Karn's rule, applied to the SYN, left a 600 ms path with no sample and a timeout of 500 ms. The first data timed out
  and 1 MB was not through in 15 s. The handshake is now timed from the last SYN, whichever was answered.

## Left out

Timestamps, ECN, Nagle, delayed ACKs, path MTU discovery, undoing a needless window cut, and TCP-AO. Peers are one hop
away. A round trip of more than 1 s is beyond the capped timeout: everything would be sent more than once.
