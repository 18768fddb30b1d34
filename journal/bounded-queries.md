# Bounded queries

Topic: operating. Pages are cut by bytes, made as the customer's own long work, and cancelled; each token has a rate limit. Every assertion was checked against outside sizes.

A customer's read-only token could kill every host of a site. Eleven routers announced 500 prefixes with 950 communities
each, and `perch show routes` asked for a page of 500 rows. The page passed 64 MiB, which the stream to the leader
asserts against. The customer failed over, the CLI tried again, and the next host died. With smaller pages, 300 clients
grew one host from 31 MB to 3.9 GB and failed half of the admin's requests.

The cause was one wrong unit. [Pages were already made in slices](seeing.md), but of rows, and a row is a prefix with all
its paths: up to 1,024 peers' worth, at 13 kB of JSON each. `peers` and `explain` were not sliced at all.

## Pages

| option | verdict |
| --- | --- |
| Refuse a page that is too large | Nobody could see the very routes that cause trouble, and the host would find out only after the work. |
| Cut the lists of a long path short | It hides what an operator is looking for, and a prefix can still have 1,024 paths. |
| **Let the cursor point among the paths of a prefix** | The unit of work is one path, which an UPDATE bounds. Clients must join a route that spans two pages. |

A slice now ends at 4 kB of attributes, 20 rows, 8 peers, or one run of a policy. A page ends at 256 kB, 128 slices or
one second. The last of those makes a busy host answer with a short page where it used to time out. CPU time of a slice,
for 30 routers that announce the same prefixes with 900 communities (100 pages each, on a busy machine):

| | median | 99% |
| --- | --- | --- |
| `routes` | 262 µs | 736 µs |
| `explain` | 132 µs | 681 µs |
| `peers` | 99 µs | 168 µs |
| `circuits`, `fib`, `neighbours` | 46 to 86 µs | 73 to 141 µs |

Pages had a queue of their own in each round of the host. That is gone: a slice is now long work of the customer that it
is about, so the scheduler's turns and `cpu_percent` apply.

## The leader

The leader forgot a query after 3 s and let another in, while the host kept it for ever. It now sends a cancellation then,
and also when the client hangs up, which a follower passes on by hanging up in turn. A page needs no timer on the host,
as its work is bounded.

A rate alone was not enough, as three other things are shared:

- **Open queries.** One table of 256 served all. Each token now has a part, and customers' tokens are kept apart from
  the staff's.
- **Bytes.** Fifty full pages a second would be 13 MB/s through the leader, so each 64 kB counts as a request. The price
  is that the 5,500 heavy paths above take a customer's token about 25 s to list.
- **The API's 256 connections.** A client that reads slowly holds one after the leader is done with it. A cap for each
  token would have been one more number, and a few tokens would have beaten it. Instead the client that keeps the most
  connections waiting loses one when they run out.

With 300 clients on one token the host now peaks at 35 MB, from 32 MB. The flood got 189 pages and 7,090 answers of 429.
The admin's 262 requests all succeeded, the slowest in 84 ms.

A harsher trial put the controllers and their etcd on one core of a busy machine, and gave them 480 clients that each
opened a new connection for every request. That is a flood of TLS handshakes, which needs no token. The admin waited up
to 13 s, and about one request in 15 was closed in mid-handshake as the oldest stranger. Strangers now count by their
address, which spares an admin elsewhere, though not in that trial, where all share one. The leader's loop stalled for up
to 575 ms. Running the connections' threads at `nice` 10 did not help (484 and 710 ms, against 575 and 181), and was
dropped. A flood of handshakes remains a matter for the firewall in front of the API.

**Found on the way:** every leader numbered its queries from 1. A host could answer an old leader's query to the new one,
which would hand the page to whoever had the same number, possibly another customer. Numbers now begin with the leader's
generation, and only the node that was asked may answer.

## A copy under heavy routes

With the lab's `heavy` flood a drain took 26 s, and ended only when the flood did: a sandbox of 43 MB had been copied for
236 MB. A copy goes before other work when it is outpaced, but its debt grew by 128 bytes for each changed prefix,
whatever the attributes. The debt now counts their bytes. That alone did not help while slices of routing took 50 ms; with
those bounded too, the copy is about as large as the sandbox.

## A collapse into handshakes

`hostile-customers.yaml` was run six times with slices bounded, unpinned, on a machine that had other work. It passed the
one run in which a node waited for a core for 5 s of the 45. In the others a node waited for 21 to 40 s. Two of those
missed only the limit on stalls, one lost 233 packets behind a starved I/O node, and two collapsed. In the worst, all
harm began with the flood of queries: 87% of them failed, and the controllers took 95 s of CPU where the hosts got 11.

We read that as follows, but have not shown it. Once a TLS handshake takes longer than a client waits (500 ms, for the
lab and for a follower), each request opens a new connection, and hundreds of runnable threads take the cores from
whatever shares them. The rate limit cannot help, since it comes after the handshake. That proved to be
half of it: see [a flood at the API](a-flood-at-the-api.md).

## Every assertion

We listed each check, abort, throw, `.at()`, `.value()` and JSON `get` in `src/`, outside `routing`, `bgp`, `tcp` and
the copy and the journal, and asked whether anything from outside can reach it.

| where | outcome |
| --- | --- |
| `runtime/stream.cc`: a message over 64 MiB | **Reachable**, by a page. The check is gone: such a message now ends its stream, as it does at the receiver. |
| `host/page.cc` | It reads only the sandbox's own slices, and checks the type of `limit`. |
| `sandbox/show_trace.cc`: four `.value()` on the frames that a trace makes | A customer chooses these. None fired for 100,000 combinations of awkward addresses, protocols, ports and sizes, which are now a test. |
| `base/writer.h`, `wire/batcher.cc`: room for a frame or a datagram | The gate and the sandbox drop frames over 9,216 bytes first. Echoes and errors are compared with the MTU before they are written, and `bundle_bytes` is clamped. |
| forwarding/express.cc (of 0.2.1), `node/seals.cc` | They parse again what has just been parsed or written. The size of a group is the host's own. |
| `forwarding/interfaces.cc`, `links.cc` | The controller always fills in an identity, and a copy's config is checked for one. The interface was found by the subnet that is then asked for. |
| `sandbox/query.cc`, `arguments.h`, `io/diagnostics/captures.cc`, `controller/api/*`: JSON `get` and `at` | Each follows a test of the type or the key. Bodies are cut off at 64 kB and at a depth of two. |
| `catalog.cc`, `handlers_config.cc`, `history.cc`: places in a backup, a document or the history | A restore checks that its lists have one length, and apply refuses a backup. The other places come from our own loops and look-ups. |
| `controller/planning`, `controller/site`, `api/views.cc`, `status.cc`, `host/scheduler.cc`, `io/io_node.cc`: `.at(id)` | The ids come from the process's own indexes. An id in a request or a report is looked up with `find` first. |
| names of enumerators (`tokens.cc`, `identity.h`, `forms.h`, `controller.cc`, `replicas.cc`) | The values come from a parser of those same names, or from our own state. |
| `config/diff.cc`, `print.cc` | They work on checked config, and each `at` follows a `contains`. |
| `security/authority.cc`: a name in a certificate | X.509 allows 64 bytes, and `perch init` takes 63. |
| `security/api_connections.cc` | The context file's certificates were checked when it was read. |
| the rest of `security`, `runtime/poller.cc`, `system.cc`, `event_loop.cc`, `store/records.cc`, `config/tree.cc` | Failures of a library or of the kernel, on no size from outside. A stored record's size is checked before it is inflated. |
| `daemon/node_config.cc`, `etcd/standing.cc`, `manual` | Exceptions that their callers catch and report. |
| `cli` | `.at()` on a controller's answer throws, and `perch` reports that it cannot understand the answer. |

This was done by reading, but for the first three rows. It does not cover a `Result` or an `optional` that is
dereferenced unchecked; the fuzzers look for those.
