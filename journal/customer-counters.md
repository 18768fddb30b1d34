# Scraping every circuit's counters

Topic: operating. Prometheus scrapes the API. The leader pulls short pages from the gates or owners and passes them unread to the client's thread, so counters cost nothing between scrapes.

## The problem

[Gates count exactly](counting-at-the-gate.md), but a collector could read that only by asking for each customer in turn: 5 s for 2,500 small ones, through the owner and the gate of each. No metric named a customer.

## Where they are served

| option | for | against |
| --- | --- | --- |
| in the nodes' reports, with the leader keeping the latest | a scrape asks nobody | 75,000 circuits' counters never stand still, so the leader would read them all every second, scraped or not. |
| each node serves those that it counts | The controllers are not involved. | This was built first, on hosts. Nodes know no tokens, so it needed a secret of its own in every node.yaml. A series changed its `instance` at each move, so a bill needed a recording rule, and without it a customer that moved away and back was counted twice. Every new node had to be added to Prometheus. |
| **the API, which asks the nodes when it is scraped** | one target, the site's own tokens, series that never change | No scrape while there is no leader. The counters are cumulative, so that loses only a sample. |

The argument against the API had been 80 MB through the leader for each scrape. But that is the size of the text. The nodes' pages are some 50 bytes for a circuit, and the leader's thread only moves them to a list.
The text is made by the thread that serves the client.

A node remembers nothing of a scrape: each request says at which customer to go on, and a page ends with the customer that takes it past 64 rows. A page is asked for only when the last has come, so the node's
packets wait for one page at most, and no timer paces anything. Circuits and peers have a path each, as billing needs only the first, and the second is the larger.

## What it costs

A lab of 2,500 customers with 30 circuits each, on 2 I/O nodes and 4 hosts. All of it, the lab and the client shared three cores of a busy machine. Three scrapes of each path, by curl:

| | circuits | peers |
| --- | --- | --- |
| time | 0.44 to 0.56 s | 0.40 to 0.59 s |
| text | 33 MB | 48 MB |
| the leader's thread, beyond its idle work | 16 to 50 ms | 13 to 61 ms |
| the nodes' threads together, likewise | 40 to 150 ms, or 50 to 180 µs a page | 40 to 90 ms |

The controller's peak memory rose from 172 to 246 MB. With the benchmark's own client in Python, scraping with no pause on the same three cores, circuits took 1.1 and 5.9 s and peers 2.0 and 2.3 s. No packet was lost,
but the 99th percentile of delay rose from 11 to 35 ms. Those cores were full, so that says little of the design: `scripts/bench --only scrape` needs a quiet machine.

Prometheus, scraping each second through `perch patch` of eight nodes, billed 8,807,514 bytes for 8,804,900 that Linux received as data, or 0.03% more. ARP and neighbour discovery are billed too.
A first comparison with the counters of the receiving device was 0.43% short, most likely because those include the I/O nodes' probes, which are no customer's traffic.
