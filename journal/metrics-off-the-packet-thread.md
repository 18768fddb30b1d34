# Metrics that cannot stall a packet

Topic: operating. The loop copies its figures out, and never waits for a scrape.

A host is one thread on one core, and its counters are plain integers that only this thread touches. A scrape comes on
another thread, at any time.

The options were argued; only the chosen one was built.

1. **prometheus-cpp's registry.** Every count becomes an atomic operation on the packet path, and its histograms take a
   lock.
2. **Post a task to the loop for each scrape.** This was the first plan. But posting takes the loop's mutex, so a scrape
   thread that is descheduled while it holds it stops the packets. And anybody who can reach the port decides how often
   the loop walks its sandboxes.
3. **The loop copies its figures once a second, if the lock is free.** Chosen. It never waits, and scrapes cost it
   nothing. The figures are up to a second old, and are taken even if nobody scrapes. A copy that is 5 s old gives a
   503, so a hung loop cannot look healthy.

Measured by a script that has since become `scripts/bench --only fleet`, without this figure: one sample from each of 12
sites of 2,500 idle customers, in wall time, on a 32-core machine at a load of about 150.

| one copy of the figures | median | longest |
| --- | --- | --- |
| I/O node, 2,500 gates | 0.02 ms | 0.02 ms |
| host, about 1,670 sandboxes (a host is planned for 150) | 1.1 ms | 3.0 ms |
| leader, which carries no packets | 2.3 ms | 14 ms |

The host's walk is not sliced. It is the same walk that its report to the leader makes each second. Not measured: a
scrape's TLS handshake still takes processor time from a one-core machine.

**A sandbox's counters move with it.** Summing them by host would make every move look like a counter reset on one host
and a burst on another. So a host adds up differences, from when it became the owner until it stopped.

**A failover is timed at the gate**, from the lost host's last word, which needs no second clock. The loss of a gate has
no such witness, and shows only in the leader's `outage_seconds`.
