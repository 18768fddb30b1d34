# The event loop

Topic: packets. Our own loop on epoll, to control the order and size of the work in a round.

**Problem.** A host has one core for packets, journals, copies and timers. A copy must not delay a packet, and a
host that was itself stalled must not conclude that its peers were silent.

**Choice.** Our own loop on epoll, a few hundred lines, rather than Asio. This was argued, not measured. The rules
below are all about the order and size of work inside a round, which a general reactor decides for itself, and
Asio has no batch calls for datagrams. io_uring was left out because containers often forbid it.

- Each port first gave one batch of 64 a round; it is now read for a slice of time. Streams take turns for 300 µs,
  checked after every message: it is applying a message that takes the time, not reading it, so a limit in bytes would
  not bound the delay.
- A stream is read only when its whole messages are used up, and the kernel keeps at most 256 kB unsent. A slow
  receiver therefore shows in the sender's `backlog()`.
- If 5 ms have passed since timers last ran, the ports are read until empty (for 10 ms at most) before they run
  again. A stall that begins inside `poll()`, or just before it, is not covered; the node must bear that itself.
- `refused` is reported only when `connect` itself ends in `ECONNREFUSED`, since it counts as proof of a death.
- A connection that is unanswered for 4 s is dropped. Left alone, TCP would back off for up to two minutes, and
  stay silent that long after a partition had healed.
- The clock is `CLOCK_BOOTTIME`, so that a stamp expires while its machine is suspended.

`tests/runtime/event_loop_test.cc` has a scenario for the turns, the catching up and the refusal. The 4 s, the
256 kB and the clock have none.
