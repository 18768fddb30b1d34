# The journal

<!-- Generated by scripts/index from the journal's entries. Edit those. -->

One entry for each decision: the problem, the options, what was measured and what was only argued, and the wrong
guesses. An entry tells how things stood when it was written. [The manual](../docs/README.md) tells how they are.

To read only three, take [terms and gates](terms-and-gates.md), [the journal of inputs](input-journal.md) and
[graceful restart](graceful-restart.md).

## Who owns a customer

| entry | summary |
| --- | --- |
| [copying-tables](copying-tables.md) | A copy sends routes while they change, and the target rebuilds the table. There is no snapshot. |
| [flooded-unicast](flooded-unicast.md) | Every I/O node notes which switches flood, and a new gate drops second copies from those alone. |
| [forged-refusals](forged-refusals.md) | A refused connection is only a hint. To count it as proof gave two owners behind a firewall. |
| [input-journal](input-journal.md) | A shadow replays the owner's inputs, not its changes of state. |
| [leases](leases.md) | A gate forwards by its table only while its owner, or two of shadow, standby and leader, renew a lease. A member's lasts 70 ms, costs nothing for each customer, and makes a failover take 77 ms in place of 50. |
| [make-before-break](make-before-break.md) | A move copies the sandbox while it runs, and the gate holds its frames for the moment of the switch. |
| [moves-converge](moves-converge.md) | A move's target is in step only while its remaining replay fits into a handover, and the owner may do only three parts of work for each four that the target replays. |
| [standby-gate](standby-gate.md) | A term has a second gate, which takes over by the consent of the gate or of both hosts. The gate and one host can veto it. |
| [tcp-in-the-sandbox](tcp-in-the-sandbox.md) | TCP is our own and plain data; the kernel's `TCP_REPAIR` was the runner-up. |
| [terms-and-gates](terms-and-gates.md) | One I/O node, the customer's gate, decides which host may speak for it. There are no leases, and controllers only propose. |

## When things fail

| entry | summary |
| --- | --- |
| [a-node-wakes-once-in-a-beat](a-node-wakes-once-in-a-beat.md) | All of a node's heartbeats leave together, and what can wait wakes nobody. Heartbeats are still 10 ms apart on each link. |
| [a-session-finds-its-path](a-session-finds-its-path.md) | TCP answers a lack of progress by trying shorter segments and the next gateway, and needs to be told nothing about the path. Data leaves a gateway that does not return a sandbox's own packet. |
| [asking-once-for-all](asking-once-for-all.md) | A gate lets out about one ARP request a second for a core router that answers none, however many of its sandboxes ask. |
| [borders-and-the-120-seconds](borders-and-the-120-seconds.md) | Border A waits 70 s for a lost sandbox and offers 40 s, and B waits 25 and offers 85. A replacement is told whom to wait for, and since when. |
| [dating-a-fault](dating-a-fault.md) | An outage runs from the last evidence of health, which each leader stores for the next. |
| [echoes-through-the-gateway](echoes-through-the-gateway.md) | A gate tests its path to the core with packets that the gateway merely forwards back. They take nothing from the router's budget for ARP, so a fault is found as fast among 27 I/O nodes as among two. |
| [every-customer-has-a-table](every-customer-has-a-table.md) | A table that outgrows the kernel's block goes on in user space, and under `forwarding: host` the gate keeps a table for the time when no owner is heard. |
| [graceful-restart](graceful-restart.md) | We keep the deadline for stale routes ourselves, as peers will not. |
| [one-verdict-for-a-link](one-verdict-for-a-link.md) | A node tells the leader one verdict for each link, in the words that are used for switches, and tells it at once only when that changes. Heartbeats keep their rate, as groups have already bounded their number. |
| [overload-that-feeds-on-itself](overload-that-feeds-on-itself.md) | A node that makes progress says that it is busy, signals are repeated at the pace of the peer's reading, a backlog is no dead gateway, and an overloaded gate queues only its heavy customers' frames. Each of these had turned a brief overload into a lasting one. |
| [overload](overload.md) | Hosts that stall together set off no failover, and a full host takes in no new table. |
| [path-mtu](path-mtu.md) | Nodes measure the underlay's MTU with padded probes. Hosts answer with ICMP, and the fabric splits its own bundles. |
| [probes-on-a-budget](probes-on-a-budget.md) | Each router and each node has a budget of probes. A gate leaves a path only when a standby has matched its probes and done better beyond chance, and the leader has all nodes look again before it blames one. |
| [quarantine](quarantine.md) | A crashed host names the customer at fault, which then gets processes of its own. |
| [reclaiming](reclaiming.md) | A gate sends a stand-in the frames that a silent owner has not answered, so that a crash or a stall loses no packet. |
| [replay-before-new-work](replay-before-new-work.md) | A host replays batches that have no long work as they arrive, and gives the others three times the time of its own routing. A shortage of CPU then makes routes late, and leaves customers protected. |
| [reserves-without-a-table](reserves-without-a-table.md) | A customer whose gate forwards by a table has no reserve. Reserves were not deleted, because under `forwarding: host` packets are lost without them. |
| [rules-of-restarts](rules-of-restarts.md) | Promise 4's times come from one header, and the restarting side has numbered rules and a Spin model. Sandboxes and borders share the rules, and not yet the code. |
| [second-loss](second-loss.md) | A replacement offers 30 s and sends End-of-RIB by 80 s, so that its own loss cannot break the 120 s. Also stale routes under a prefix limit, and FRR's restart. |
| [standing-shadows](standing-shadows.md) | Every customer has a shadow. Graceful restart alone was built too: it is cheaper, but resets every session. |
| [testing-paths](testing-paths.md) | Every I/O node probes a few routers behind each switch, and "reached" and "lost" have a gap between them. |

## Routes

| entry | summary |
| --- | --- |
| [a-borders-share-of-its-host](a-borders-share-of-its-host.md) | A host gives a border as much of its long work as all its customers together, for each of replay, copying and routing. |
| [a-borders-table](a-borders-table.md) | Each RD's routes are a log in which every peer has a cursor, so a border keeps no Adj-RIB-Out and no queue of announcements. |
| [a-faster-drain](a-faster-drain.md) | A table's pools are copied in the order in which they lie in memory, and copies are bounded by a window that they share, not by a fixed pace. |
| [a-limit-for-each-pe](a-limit-for-each-pe.md) | A customer with partners gives each other PE the whole of `limits.routes`, and `limits.memory_mb` bounds their sum. |
| [a-pe-for-each-customer](a-pe-for-each-customer.md) | Each sandbox is a PE with an address of its own, so a move tells the backbone nothing. Reflectors pay with a session for each. |
| [adj-rib-out](adj-rib-out.md) | What each peer was sent is derived from a log of changes, not stored. |
| [an-index-that-gathers](an-index-that-gathers.md) | While a table comes, a Bloom filter says that a prefix is new, and each page is written once for several. That takes a fifth off a route in the benchmark, and a tenth off the start. Huge pages take a third off a copy in the benchmark, but not in a site. |
| [backbone-filter](backbone-filter.md) | Reflectors are sent only what Perch knows, within limits that no config can raise to where a reflector breaks. Routes of other VPNs are discarded. |
| [borders-in-a-site](borders-in-a-site.md) | A sandbox's sessions to its site's two borders cross the core circuit as its packets do, signed with TCP-MD5. The controller makes the borders from the site's config, and treats them as customers in all but name. |
| [chains-and-aggregates](chains-and-aggregates.md) | A chain of policies is written out as one policy before a sandbox sees it. An aggregate remembers one longer route, and does not count them. |
| [colliding-rds](colliding-rds.md) | An RD that is handed out holds the sandbox's address, and a sandbox leaves a hand-written one that a stranger has too. |
| [copies-without-a-pace](copies-without-a-pace.md) | A copy has turns of its own at both hosts, and copies share a window of what they moved in the last 7 ms, with no fixed pace. |
| [echoes](echoes.md) | An echo is known at import, by our AS or by the sandbox's own mark. It never competes, and under `max_prefix` it is not kept. |
| [first-feed](first-feed.md) | A peer that connects late is sent the table in the order of attributes, from a temporary index. Changes do not wait for that. |
| [floating-statics](floating-statics.md) | A static route has a distance, which travels over the backbone as a local preference. A new BFD session counts as up for its first 5 s. |
| [hosts-run-by-ticks](hosts-run-by-ticks.md) | Small segments wait for a tick that all of a host's customers share, and a shadow acknowledges batches before it replays them. |
| [idle-sandbox](idle-sandbox.md) | To fit in 64 kB, a sandbox keeps its config in serialised form, and its short-lived buffers apart from the objects that stay. |
| [internet-access](internet-access.md) | Public prefixes are copies of a customer's UPDATEs under a second RD and label, and two checks on packets keep its private addresses private. |
| [less-for-each-event](less-for-each-event.md) | Borders and busy customers keep to the tick, a quiet customer is served at every second one, and routers with one view share their UPDATEs. |
| [multihop-ebgp](multihop-ebgp.md) | A multihop peer and its next hops are resolved by connected and static routes only, when a route is imported. A link-local address that several circuits have comes with its circuit's name. |
| [next-hop-tracking](next-hop-tracking.md) | When a next hop on a circuit counts as dead, and why the routing table acts on that and not the forwarder. |
| [option-b-routes](option-b-routes.md) | Inside a site, each ASBR's routes have RDs of their own. So a sandbox has every ASBR's path from both borders, and its gate has a backup for each route. |
| [origin-validation](origin-validation.md) | Each host loads the RPKI's data itself, on a second thread. An owner writes its verdicts into the journal, and routes keep them while there is no data. |
| [pairs-of-borders](pairs-of-borders.md) | A site can divide its customers among several pairs of borders, which join as sites do. A customer changes its pair by having sessions to both until the next has every route. |
| [passing-a-table](passing-a-table.md) | Changed prefixes are logged in the form that BGP sends, so that passing them to 28 peers is mostly copying. |
| [shared-targets](shared-targets.md) | Customers on one route target name each other for that target, and a target that is given up is held for 120 s. |
| [table-layout](table-layout.md) | One burst trie is both route index and forwarding table, chosen from four that were built. |
| [take-away-first](take-away-first.md) | What a revision adds stays dark until all that it or an earlier one removed has left the sandbox and its gate. The sandbox needs to know nothing of sales or tenants for that. |
| [tenant-marks](tenant-marks.md) | Each sandbox names its tenant on its routes, and imports only those of its own tenant and its partners. |
| [two-borders-copies](two-borders-copies.md) | A sandbox still infers which copy is older, under [numbered rules](../src/border/rules.md) that Spin checks. Following one border for each RD lost in the model. |
| [what-a-border-waits-for](what-a-border-waits-for.md) | A border follows each pointer for many prefixes at once, which takes two fifths off a route and half off a change. Its pages keep their format, and replay is only a little cheaper than the owner's work. |
| [what-no-input-tells](what-no-input-tells.md) | A route with no RPKI data stays `unverified`, and an upgrade from 0.1.0 keeps every shared target shared. The right answer is not in Perch's input, unless the site has had RPKI data and lost it, which was a bug. |

## Packets and the machine

| entry | summary |
| --- | --- |
| [a-cheaper-gate](a-cheaper-gate.md) | A frame in transit goes straight to the tables, and through their cache of routes. That takes a third off the gate's own code for a packet. A software pipeline lost. Half of a gate's time is the kernel's, for datagrams. |
| [baseline](baseline.md) | The commit against which later speed is measured, and its figures. |
| [bfd-at-the-gate](bfd-at-the-gate.md) | A BFD session runs at the gate while it is Up, under the gate's lease, and the sandbox only shakes hands. So it costs the hosts nothing, and outlasts their stalls and their loss. |
| [bounding-cost](bounding-cost.md) | Slices end by a cost that is computed from sizes, memory is counted as allocated, and a config that would take too long is refused. A fuzzer checks the bounds. |
| [bundles](bundles.md) | Nodes put many frames in one datagram, as the kernel's cost is by the datagram. Switches still get standard VXLAN. |
| [counters-at-the-standby](counters-at-the-standby.md) | A gate copies its counters to its standby every 0.4 s, and shows only figures that the standby has. Counters belong to a circuit's name, and outlive it by an hour. |
| [counting-at-the-gate](counting-at-the-gate.md) | The gate keeps the counters of `perch show circuits`, and the leader relays them to the next gate. If a gate's counts are lost, they start again under a new time of discontinuity. |
| [event-loop](event-loop.md) | Our own loop on epoll, to control the order and size of the work in a round. |
| [evpn](evpn.md) | With `site.evpn`, each I/O node announces its sandboxes' MAC addresses by BGP, with the epoch as the mobility sequence. A virtual VTEP address, and routes placed beforehand by the standby, were measured and lost. |
| [forwarding-in-the-kernel](forwarding-in-the-kernel.md) | An I/O node runs the one text of its fast path in XDP or at tc ingress, on tables that it maps together with the kernel. It takes the fastest hook that it may use and that suits its device, and says why. |
| [giving-memory-back](giving-memory-back.md) | jemalloc, so that a drained host shrinks without a stall. |
| [hosts-on-circuits](hosts-on-circuits.md) | The DHCP relay keeps no state and belongs to the data plane. Router advertisements have timers, and are journalled. |
| [hosts-take-whole-frames](hosts-take-whole-frames.md) | `Express`, reserves, stand-ins, heads and parking are gone, since every gate has a table. Under `forwarding: host`, a host's crash now loses 30 ms of packets. |
| [labelled-ethernet](labelled-ethernet.md) | A next hop that the config names as an ASBR gets a label and no tunnel, and a labelled frame is admitted by its source MAC. |
| [one-port-in-an-overload](one-port-in-an-overload.md) | While an I/O node is overloaded, what its process sends leaves by one source port and not by 16. It then forwards nearly twice as much. |
| [outer-headers](outer-headers.md) | Tunnels copy the traffic class outward and congestion marks inward, and plain VXLAN uses 16 source ports, which costs a gate a sixth to a third of its rate. |
| [packet-rates](packet-rates.md) | Nodes let datagrams gather, hand them to the kernel in runs, and prefetch routes. That got a host to half its goal. |
| [parking-stays](parking-stays.md) | A packet that the gate forwards is not parked, but parking is kept: it is what lets a customer change between host and table with no loss, and a host crash with none. |
| [parking](parking.md) | A gate keeps the payload and sends its host the headers. A host that needs more has the frames sent again, in order. |
| [rates-and-priority](rates-and-priority.md) | Circuits are policed and not shaped, with a burst of 500 ms so that TCP fills the rate. Voice within its share always passes and is charged to the rate, and kernels charge fast buckets by samples. |
| [route-cache](route-cache.md) | The kernel's program keeps what the tries have answered in a cache of 2 MB, and loads a packet's records in three rounds. With 417 customers of 28 circuits that takes a quarter off its time, and where the tables are in the processor's cache it gains nothing. A cache of hints did worse in both. |
| [shortcuts](shortcuts.md) | Packets are looked up 32 at a time, and ordinary ones take a fast way through the forwarder, which is tested against the full one. |
| [small-machines](small-machines.md) | On one-core VMs nodes linger longer and copy in longer turns. The goals there are missed. |
| [stalls-in-a-move](stalls-in-a-move.md) | A move turned a gate's stall of 450 ms, which loses nothing, into a loss of 830 ms. |
| [stalls](stalls.md) | Timing the steps of a round showed that two stalls were the lab's and, probably, the machine's. |
| [table-stream](table-stream.md) | The owner sends the keys that changed, with their present values, as records of the fabric; it holds its segments until the gate has applied them; and tables are known by journal positions, so a move of hosts needs no whole table. |
| [tables-at-the-gate](tables-at-the-gate.md) | A gate keeps its customers' tables in one flat block of memory, in tries that store each prefix once, and one text decides a packet by them in the kernel and in user space. |
| [ten-million](ten-million.md) | `ten-million` and `full-site-plain` fail because their I/O nodes' cores are full, and the gate's program waits for memory. `full-site-plain` needs about 1.4 cores for each I/O node, and gives it one. |
| [vlan-tags](vlan-tags.md) | A circuit's key is one 64-bit number that holds its VNI and tags. Only the gate sees tags in a frame, and a customer owns every tag within its circuit. |
| [what-a-site-costs](what-a-site-costs.md) | Journal batches that are not urgent share writes, a host's shadows keep to few other hosts, and nodes wake less often. The delay still misses its goal. |

## Controllers

| entry | summary |
| --- | --- |
| [a-busy-site](a-busy-site.md) | Six reactions to a silent node each added to the load that had silenced it. Each now backs off. |
| [a-leader-that-follows-changes](a-leader-that-follows-changes.md) | Nodes report only the entries that have changed, and the leader plans each second only the customers that are not at rest. A resync once a minute counts what that has missed. |
| [answers-from-newer-reports](answers-from-newer-reports.md) | A reader of "protected" or "safe" waits for reports that are newer than its question. |
| [eras](eras.md) | When etcd loses writes, all numbers skip ahead, and lost terms are taken back from their gates. |
| [etcd-membership](etcd-membership.md) | An etcd member resumes on its disk unless that is empty, unreadable or shown to be old. A lost voter is removed only while enough others remain. |
| [following-load](following-load.md) | A node that stays too busy loses its busier customers, all but the busiest. |
| [leadership](leadership.md) | Every write rewrites the leader key. On any doubt the leader forgets all and stands again. |
| [making-room](making-room.md) | A drain that is short of room is packed as a whole before it begins, and may move other customers aside. |
| [one-way-to-recover](one-way-to-recover.md) | After a majority of the disks is lost, `perchd export` turns any one disk into an ordinary backup. It reads etcd's files itself, and changes nothing. |
| [patching-a-busy-site](patching-a-busy-site.md) | Placement spreads sessions too, a handover gets longer where hops are slow, and a copy leaves a shadow that crawls. |
| [placement-groups](placement-groups.md) | A large site is dealt into groups of about 16 nodes that span its racks, and a customer's members are kept in one while that costs little. It cuts a node's peers from 46 to 14, and narrows the spread of a failover. |
| [placement](placement.md) | Greedy, the largest first, by a cost with no weights to tune. |
| [planning-for-the-failure](planning-for-the-failure.md) | Each shadow and standby is charged with what it would take on, by rack. Placement keeps that even and within `capacity_pps`, and a drain says what would be short. |
| [public-prefixes-need-a-yes](public-prefixes-need-a-yes.md) | A site with a backbone gives out a public prefix only on its client's word that it has asked the other sites. Claims remain, as a veto. |
| [room-for-a-border](room-for-a-border.md) | Hosts report each sandbox's CPU time. A border's hosts are kept half idle and keep twice its memory free, and customers leave them for that. |
| [site-cells](site-cells.md) | Each site has its own leader and etcd, and needs no other. |
| [tagged-records](tagged-records.md) | etcd's records are written in the wire format of protocol buffers, with tags taken from the order of a structure's fields, so that the next release and the last can read them. A checksum follows each. |
| [tenant-is-identity](tenant-is-identity.md) | Another tenant makes a new customer, by whatever kind of edit. Only `perch rename-tenant` changes it in place, and the history remembers that it did. |

## Operating

| entry | summary |
| --- | --- |
| [a-flood-at-the-api](a-flood-at-the-api.md) | Bounding handshakes did not end the collapse. A token over its limit must be refused before the leader is asked. |
| [a-night-alone](a-night-alone.md) | A patch begins a wave only if the longest so far would fit its window, tries waves out with customers on them, and sends the site its report with each renewal of its claim. |
| [a-rack-in-one-handover](a-rack-in-one-handover.md) | All of a customer's members leave a drained rack in one handover, each wave goes to the racks that are patched, and only large tables are copied ahead. |
| [a-short-manual](a-short-manual.md) | `docs/` holds only what an operator needs. Runs are in the journal, developers' detail is beside the code, and the lists of entries and bugs are generated. |
| [bmp](bmp.md) | Each sandbox has its own connection to the collector, with a bounded queue. |
| [bounded-queries](bounded-queries.md) | Pages are cut by bytes, made as the customer's own long work, and cancelled; each token has a rate limit. Every assertion was checked against outside sizes. |
| [checkpoints-between-builds](checkpoints-between-builds.md) | A follower of another build than its owner's is sent checkpoints, which are the changed routes and a tagged snapshot of the rest, in place of the journal. So any two hosts can be a pair, and an upgrade needs no rule in the planner or in the ownership protocol. |
| [config-as-text](config-as-text.md) | libyaml's events go into a tree of our own, for speed and for a line with each mistake. |
| [customer-counters](customer-counters.md) | Prometheus scrapes the API. The leader pulls short pages from the gates or owners and passes them unread to the client's thread, so counters cost nothing between scrapes. |
| [debian-13](debian-13.md) | One source builds on Debian 12 and 13, from each release's own packages. The tests run on 12 alone. |
| [late-retries](late-retries.md) | Each change carries a number from the leader, so that a late repeat cannot undo a later change. A site takes one patch at a time. |
| [lost-sessions-in-a-drain](lost-sessions-in-a-drain.md) | A drain waits 10 s for lost sessions, and then ends and names the customers. |
| [metrics-off-the-packet-thread](metrics-off-the-packet-thread.md) | The loop copies its figures out, and never waits for a scrape. |
| [not-known-to-work](not-known-to-work.md) | Evidence of a fault is a problem, even if every session is up at each look. A mere lack of evidence is listed as untested, and changes no verdict. |
| [one-customers-rollback](one-customers-rollback.md) | A rollback has an extent, which may be one customer or one revision. Other changes pass a trial if they would also be valid once every trial had lapsed. |
| [one-fleet](one-fleet.md) | `perch` races each site's controllers, gives a site 1.2 s, and is the one that compares sites' numbers. |
| [one-page-for-all-sites](one-page-for-all-sites.md) | The browser asks each site itself; no controller relays. |
| [one-release-back](one-release-back.md) | Commit af2ea8cd is release 0.2.1, and the code that took sessions over from 0.2.0 is gone. What 0.2.0 stored still opens. |
| [operator-commands](operator-commands.md) | A clear is a numbered input of the sandbox's journal, which the leader offers to each owner in turn. Disabling a peer or a circuit is a revision of the config that an operator may make. |
| [patching-by-rack](patching-by-rack.md) | `perch patch --by rack` takes every role of a rack in one wave, after asking whether the rest could lose another. It waits out failures that it cannot have caused, and goes on past resets that routers chose. |
| [patching](patching.md) | Racks take turns, drains favour patched hosts, and refilling comes last. |
| [recorded-incidents](recorded-incidents.md) | The leader records each harm to a customer when it learns of it, and stores incidents and events before it shows them. |
| [releases](releases.md) | A site has one format, which the leader chooses from what its nodes speak. |
| [revisions](revisions.md) | A revision keeps what it replaced, and conflicts are judged customer by customer. |
| [seeing](seeing.md) | Traces run the real forwarder, captures are taken at the gate, and pages are made in slices. |
| [session-history](session-history.md) | Each sandbox keeps the history of its own sessions as journalled state, and tells the leader a short digest of it again whenever either changes. |
| [shared-config](shared-config.md) | Policies, prefix lists, ACLs and neighbour templates are stored once, in the site's record, and the leader copies into each customer's config what that one uses as it sends it. |
| [shares-of-circuits](shares-of-circuits.md) | Each circuit is guaranteed a part of the control rate, and borrows the rest; neighbours have a dynamic threshold. |
| [the-leader-doubts-itself](the-leader-doubts-itself.md) | The leader's lateness is no node's silence, and only a term's members can make it overdue. |
| [upgrade-from-the-first-release](upgrade-from-the-first-release.md) | Controllers are restarted first, and then all other nodes together. Sessions restart gracefully, and forwarding stops for 1 to 3 s. |

## Security

| entry | summary |
| --- | --- |
| [first-token](first-token.md) | The token of `perch init` opens a new site. Its revocation is noted beside the file that names it, and a site with no working admin token mints one. |
| [known-pes](known-pes.md) | Tunnels are accepted from the next hops of imported routes, kept in one flat hash table. |
| [mutual-tls](mutual-tls.md) | Streams use mutual TLS, a step of the handshake at a time. Clients make their own tokens. |
| [revocation](revocation.md) | Certificates are revoked by a signed list in a file, which also ends the connections that are already open. |
| [sealing-bundles](sealing-bundles.md) | Bundles get a GMAC tag under a key for each pair of processes, and are not encrypted. |

## Testing

| entry | summary |
| --- | --- |
| [a-shaper-that-dropped-bfd](a-shaper-that-dropped-bfd.md) | A reset under a full table's feed most likely came of the test's own shaper, which BFD now passes. |
| [a-verdict-that-can-fail](a-verdict-that-can-fail.md) | One unexcused packet fails a run, a protected customer must ride out the loss of a node, and Perch reports a copy that diverged. |
| [auditing-from-outside](auditing-from-outside.md) | A checker that shares no code judges a capture and the clients' records. |
| [backbone](backbone.md) | Each site of a VPN is checked against what that site knows, so that a partition between sites really cuts the lab's backbone. |
| [judging-a-run](judging-a-run.md) | A fault excuses only the customers that it hit, until they are served again. |
| [lab-model](lab-model.md) | The lab computes every table from a seed, and keeps only a few bits a route. |
| [lab-xdp-port](lab-xdp-port.md) | Under `port: xdp` the lab's data packets cross a veth as XDP frames that go round, and the same ledger as before checks every one of them. |
| [late-packets-and-churn](late-packets-and-churn.md) | A rare misdelivery was the lab's: its model forgot a route change that had overtaken a late packet. |
| [mixed-scenarios](mixed-scenarios.md) | Ten scenarios that mix every key and step, and the five faults in Perch that they and random ones found. |
| [planted-faults](planted-faults.md) | Faults are kept as patches, and each must be caught for the reason that it names. |
| [quick-tests](quick-tests.md) | Stages overlap, headers are precompiled and lint is cached. From cold the sanitized stage still takes half an hour, and not the 15 minutes that were wanted. |
| [real-daemons](real-daemons.md) | Four BGP daemons stand on both sides of Perch. OpenBGPD proved unfit as a reflector. |
| [review-of-changed-tests](review-of-changed-tests.md) | Every test, checker and scenario that lost lines after a1e777d was read by a reviewer who wrote none of them. Those that excused more got their faults and assertions back. |
| [review-of-the-third-releases-tests](review-of-the-third-releases-tests.md) | Every test and checker that was changed or deleted after af2ea8cd was read by a reviewer who wrote none of them. Nearly all that ask less follow a declared change of the product; one hid a bug that had come back. |
| [simulating-cpu-time](simulating-cpu-time.md) | The simulator charges CPU time, so that overload is judged from a seed, by twins of the timed tests. |
| [simulation](simulation.md) | A whole site runs in virtual time, with faults that lie in wait for the protocol's signals. |
| [small-records](small-records.md) | The operator's record is left in pieces with the nodes' machines, as no packing could bring it to 50 kB. |
| [steady-tests](steady-tests.md) | Tests that run by the clock were played on crowded cores, and their races mended. Their files are now in memory, and their sites get fair shares of the cores. |
| [testing-against-linux](testing-against-linux.md) | Bad links, sequence wrap and full tables are reached from outside, with no switch in the product. |
| [watching-a-fleet](watching-a-fleet.md) | The lab asks each leader only for the placements that have changed, so that one core can watch 30,000 customers. |
| [what-the-audit-missed](what-the-audit-missed.md) | The audit tours named episodes, excuses only a failover of a protected customer, and was proved on the old product. |

## Past runs

| entry | summary |
| --- | --- |
| [admitted-failures](admitted-failures.md) | At 9a66ff08 the project's own records admitted 83 ways in which Perch fails, most of them in the costs of fixed bugs or in accounts of runs. This says which bug has each, what did not repeat, and what was not tried. |
| [allowances-against-the-promises](allowances-against-the-promises.md) | The allowances that the lab, the audit and the tests gained after a1e777d were held against the promises of 9a66ff08, by a reviewer who wrote none of them. So were the manual's guarantees since. |
| [audit-of-the-second-release](audit-of-the-second-release.md) | What the audit was taught for gates' tables, borders, EVPN, two builds and racks, and every run of it. |
| [audit-runs](audit-runs.md) | Every run of the audit up to release 0.1.0, what each found and missed, and the reviews of changed tests. |
| [benchmarks-of-release-0-2](benchmarks-of-release-0-2.md) | A drain takes 0.58 of release 0.1.0's time and 0.42 of the baseline's. Passing a table, a cold start and an idle sandbox all cost more than before. |
| [every-scenario](every-scenario.md) | Of 39 scenarios, by their latest runs, 31 pass, 6 fail and 2 have no whole run with borders. With direct peering, 31 pass, 2 fail and 6 have no whole run. Some passed only after an earlier failure, and each failure is described below. |
| [five-scenarios-behind-borders](five-scenarios-behind-borders.md) | Two scenarios that had failed with borders, and three that had not been played, showed no fault that could be laid to the borders. Four still lack a pass in real time. |
| [large-site](large-site.md) | `large-site.yaml` fails on 32 virtual cores: its sessions alone take half of them, and its packets would take about 40 more. A quarter of it is patched by rack with no reset. |
| [main-job-after-the-worst-bugs](main-job-after-the-worst-bugs.md) | At 524488c0, `drain-150` passed with borders on three fresh seeds, once beside 180,000 foreign RDs. |
| [main-job-with-tables-at-the-gate](main-job-with-tables-at-the-gate.md) | Beside release 0.1.0, a drain takes three fifths of the time and a packet a third of the delay. `full-site` failed whenever a gate fell behind once, until diverted senders got its spare time. |
| [outside-checks-of-format-5](outside-checks-of-format-5.md) | What independent tests of config, recovery, routes, the upgrade and a whole patch found at ebf50a0, and how the main job ran. |
| [performance-runs](performance-runs.md) | Drains, packet rates, a whole site and memory, at each commit that was measured up to release 0.1.0. |
| [promises-checked-at-0-2](promises-checked-at-0-2.md) | An independent check of 9a66ff08 under faults and load lost no acknowledged write and misdelivered no packet. It found four bugs, and left many promises untried. |
| [scale-runs](scale-runs.md) | Sites on 20 to 333 machines, the bottlenecks met, and how release 0.1.0 came to be slower there than its forerunners. |
| [scenarios-behind-borders](scenarios-behind-borders.md) | With `--backbone borders`, 14 scenarios have passed in real time and 12 more only in the simulator. Five have no pass, and the largest were not played. |
| [seeds-and-planted-faults-for-0.2](seeds-and-planted-faults-for-0.2.md) | Fresh seeds found one crash, and 8,000 passed after the last fix, where 100,000 were planned. Of 35 planted faults, 33 were caught, and two were missed in searches that were cut short. |
| [small-machines-with-tables-at-the-gate](small-machines-with-tables-at-the-gate.md) | `site-small-machines` on 85 one-core machines, once gates forward by table and probes have a budget. |
| [small-machines-with-ticks](small-machines-with-ticks.md) | `site-small-machines` on 85 one-core machines, once hosts run by ticks and nodes wake once in a beat. |
| [table-runs](table-runs.md) | A full table to 1 and 28 peers, memory for each route and sandbox, and BIRD moved by graceful restart. |
| [the-fleet](the-fleet.md) | Twelve sites with 30,000 customers were patched at peak on 1,000 machines, in 160 s. The run failed: it lost 0.08% of its packets, reset 4 of 900,000 sessions, and crashed a host. On one machine the fleet no longer starts. |
| [trials-of-release-0-2](trials-of-release-0-2.md) | What an operator does with 0.2.0, tried with real routers: installing, upgrading, patching, billing and clearing a session. Two runs failed on a starved machine, and a patch under real systemd did not finish. |
| [where-the-time-goes](where-the-time-goes.md) | One table for the main job at full size, beside the least time that the hardware could need. It says what to make faster next. |

## Bugs

One entry for each bug, grouped by what an operator would see. Ids in one row were found separately. A test that is
expected to fail names its bug by one of them. A *limit* cannot be fixed, or is not worth its price:
[the guarantees](../docs/guarantees.md#limits) state each.

### One customer's routes or packets reach another, or two nodes serve one customer

| ids | bug | state |
| --- | --- | --- |
| A13 | [A restore can give a customer back a label or a route target that the lost writes had passed on, if the I/O nodes have restarted too](bug-restored-label-that-was-passed-on.md) | fixed |
| A43 | [`perch check` said that nothing collided when strangers in two sites had one route target](bug-check-passes-strangers.md) | fixed |
| A44 | [A route target that one site held was given to a stranger in another](bug-held-target-in-another-site.md) | fixed |
| A53 | [A pool that a trial would bring back was given to another site](bug-pool-on-trial-goes-to-another-site.md) | fixed |
| A55 | [After a sole-survivor step or a restore, a customer could go back at once to a route target that a stranger has had since](bug-survivor-returns-a-passed-on-target.md) | fixed |
| A56 | [A customer that was held back from a stranger's route target got it by a change and its rollback](bug-held-back-customer-takes-a-target-back.md) | fixed |
| A64 | [A firewall that rejects ended the hold on a running customer's route target](bug-firewall-ends-a-hold.md) | fixed |
| A65 | [After a restore, a customer went back at once to the route target of a stranger that had named it](bug-one-sided-consent-after-a-restore.md) | fixed |
| AB1 | [A customer's router behind another vendor's PE can pass for any tenant](bug-router-behind-another-pe-forges-a-mark.md) | open |
| BD1, DR10 | [The next customer at a deleted customer's address got its Internet packets](bug-heir-gets-the-public-label.md) | fixed |
| BD2, DR6 | [A public prefix went to another tenant while its last holder still announced it](bug-public-prefix-is-not-held.md) | fixed |
| BD14 | [An upstream's short prefix took a VPN's packets for private addresses](bug-internet-route-around-private-space.md) | fixed |
| C3 | [An owner's stolen key could send packets under another customer's label](bug-owner-sends-any-label.md) | fixed |
| CR8 | [A held route target passed to its customer's next tenant](bug-held-target-passes-to-the-new-tenant.md) | fixed |
| CT6 | [A packet from the Internet put a DHCP offer on a private LAN](bug-dhcp-reply-from-the-internet.md) | fixed |
| DU7 | [A power hook that said `off`, and later more, fenced a node](bug-power-hook-is-read-in-part.md) | fixed |
| F15 | [Whoever reached a sandbox's core address could send into its VPN](bug-tunnels-from-anybody.md) | fixed |
| G1 | [One customer's packets reached the heir of another's address and label](bug-heir-of-an-address.md) | fixed |
| G348 | [Private addresses and the core subnet were accepted as public prefixes](bug-private-prefix-accepted-as-public.md) | fixed |
| G381 | [A removed static route or import target went on forwarding while a sandbox recovered](bug-removed-route-forwards-in-recovery.md) | fixed |
| G391 | [One customer's more-specifics take the Internet from all the others](bug-more-specifics-reset-the-gateway.md) | fixed |
| G392 | [An Internet gateway that is given a VPN's target opens that VPN to the Internet](bug-gateway-imports-a-vpn.md) | fixed |
| G393 | [A customer that fills the borders keeps the others' public prefixes off the Internet](bug-public-prefixes-share-a-borders-memory.md) | fixed |
| G396 | [A customer in another site can be given a stranger's public prefix, and `perch check` finds nothing](bug-internet-collisions-between-sites.md) | fixed |
| G461 | [An upstream's more specific route drew packets out of a customer's VPN](bug-internet-route-inside-a-vpn.md) | fixed |
| GD1 | [Two strangers exchanged packets through the sandbox of a common partner](bug-strangers-meet-in-a-partners-sandbox.md) | fixed |
| GD3 | [The gate accepted tunnels from a border's address](bug-borders-are-known-pes.md) | fixed |
| GD6, CR4, RV11, RC9 | [In a recovery a removed partner kept its routes, and a disabled router ended everybody's](bug-former-partner-in-a-recovery.md) | fixed |
| GD7 | [A service's sandbox carried one partner's bytes to another, as ICMP](bug-answers-reach-a-stranger.md) | fixed |
| GD13, DR7 | [A stranger imported public routes by a former Internet target](bug-internet-targets-are-not-held.md) | fixed |
| GT4 | [A killed gate went on forwarding, if its process had run in a time namespace](bug-lease-in-a-time-namespace.md) | fixed |
| GT8 | [A gate that had missed the hosts' last word forwarded a deleted customer's packets](bug-deleted-customer-forwards.md) | fixed |
| H1 | [An era could give away a VNI that a gate still held by the lost config](bug-vnis-of-lost-config.md) | fixed |
| H2 | [The label and route targets of a customer that only etcd's lost writes knew were not held](bug-holds-of-lost-customers.md) | fixed |
| H3 | [A lost customer's label and route targets were not held if its I/O nodes had restarted too](bug-holds-lost-with-io-nodes.md) | fixed |
| K2, Q4 | [A restore gave two owners to a customer whose nodes were cut off](bug-restore-makes-two-owners.md) | fixed |
| K8 | [Two sites without a number gave different customers the same route target and RD](bug-unnumbered-sites.md) | fixed |
| KN34 | [By default, a customer could send tunnels to another site's sandboxes](bug-tunnels-to-another-site.md) | fixed |
| KN35 | [A restore gives a customer two owners, if its gate is newer than the backup and cut off](bug-restore-misses-a-new-gate.md) | fixed |
| KN36 | [A customer with over eight partners gives its routes to a stranger that names it](bug-ninth-partner-admits-strangers.md) | fixed |
| KN37 | [The API gives a stranger another site's public prefix, and with it that customer's packets](bug-api-gives-away-another-sites-prefix.md) | fixed |
| KN37b | [The API can give a stranger another site's public prefix while nobody announces it](bug-silent-holder-loses-its-prefix.md) | fixed |
| KN37c | [In a site that sells no Internet access, the API gives a VPN another site's Internet target](bug-vpn-takes-another-sites-internet-target.md) | fixed |
| KN43 | [A partner of a shared service could announce another partner's prefix](bug-partner-announces-anothers-prefix.md) | fixed |
| KN43b | [Partners that reach a shared service by one route target can announce each other's prefixes](bug-partners-on-one-target.md) | fixed |
| KN111 | [After a recovery, a customer takes back a route target that another tenant now has on other vendors' PEs](bug-restored-target-meets-other-pes.md) | fixed |
| KN111b | [A deleted customer's route target can still go to a stranger with offices on other vendors' PEs](bug-retired-target-reaches-other-pes.md) | fixed |
| LC1, LC2, LC3, VF1, VF5, VG1, VG2, VG3 | [An apply that gave a customer to another tenant let each tenant get the other's packets and routes](bug-customer-passes-to-another-tenant.md) | fixed |
| M5 | [Customers of two sites can be given one hand-written RD or route target](bug-numbers-collide-between-sites.md) | fixed |
| N15 | [`perch delete node` took a refused connection for proof, and one VNI served two customers](bug-delete-node-without-proof.md) | fixed |
| PE4 | [`perch apply` let a customer pass to another tenant with a target that its old tenant uses in another site](bug-new-tenant-collides-between-sites.md) | fixed |
| PG1 | [A customer that was deleted just after a restore left its route target and label free at once](bug-restored-customer-leaves-no-hold.md) | fixed |
| S4 | [An election before a restore gave two owners, or reset every customer](bug-election-before-a-restore.md) | fixed |
| SG1 | [A site passes packets between an ASBR and customers that are not `external`](bug-site-passes-an-asbrs-packets-on.md) | fixed |
| SG2 | [An answer to a forged source reaches a stranger behind another ASBR](bug-answer-goes-by-another-asbr.md) | fixed |
| SG3 | [A customer's router behind an MPLS core can pass for any tenant](bug-router-behind-the-core-forges-a-mark.md) | fixed |
| SX1, SX10 | [A sale that keeps the customer, or its undoing, leaked routes and packets](bug-sale-leaks-in-place.md) | fixed |
| SX2, SX11 | [The API gave two tenants one public prefix, during a fault or a trial](bug-public-prefix-check-fails-open.md) | fixed |
| SX3 | [A partner that was no longer imported could send for 120 s](bug-removed-partner-still-sends.md) | fixed |
| SX9 | [A service's sandbox answered a one-way partner's packets to a stranger](bug-one-way-partner-reaches-a-stranger.md) | fixed |
| SX9b | [Within one tenant, a one-way PE can have a sandbox answer to another PE](bug-service-that-looks-like-a-spoke.md) | limit |
| SX10 | [Undoing a sale sent the seller's router the buyer's routes](bug-undone-sale-leaks.md) | fixed |
| U1 | [A restore forgot the labels and route targets that were held for deleted customers](bug-restore-forgets-holds.md) | fixed |
| V21 | [BMP showed routes of another VPN under a customer's name](bug-bmp-shows-foreign-routes.md) | fixed |
| V23 | [Two strangers that shared a service reached each other through its sandbox, and one could take the other's packets](bug-strangers-meet-in-a-shared-service.md) | fixed |
| VA4 | [The apply that brings a site's first `internet_targets` can give a stranger another site's public prefix](bug-first-internet-apply-is-unchecked.md) | fixed |
| VF2, VG4 | [A customer that passes to another tenant in several applies leaked packets and routes](bug-sale-with-the-tenant-last.md) | fixed |
| XA3 | [One `perch apply` of two sites' files passed a public prefix to a stranger at once](bug-prefix-passes-between-sites-at-once.md) | fixed |
| Z43 | [A held-back customer that was deleted and brought back started on a stranger's route target](bug-held-back-customer-returns-at-once.md) | fixed |
| Z44 | [One `perch apply` of two files handed a pool to another site on trial](bug-pool-handed-over-on-trial.md) | fixed |
| ZB3 | [Routes that 0.2.0 has sent stay open to strangers after a live upgrade](bug-upgrade-keeps-the-old-marks.md) | fixed |

### Config is lost, or a whole site stops

| ids | bug | state |
| --- | --- | --- |
| A23 | [The death of a controller that led neither the site nor etcd could leave a write in doubt](bug-write-through-another-controllers-member.md) | fixed |
| A30 | [An apply was acknowledged, and then rolled back with the trial that it equalled](bug-acknowledged-on-trial.md) | fixed |
| A31 | [Repeating `perch rollback`, as its error advised, undid it](bug-repeated-rollback.md) | fixed |
| A32 | [A rollback that awaited confirmation made an unconfirmed change final](bug-rollback-on-trial.md) | fixed |
| A33 | [A rollback to a lost revision succeeded, and gave another config](bug-rollback-to-a-lost-revision.md) | fixed |
| A39 | [A rollback was called safe to repeat, though the repeat deleted a customer that somebody had added meanwhile](bug-repeat-undoes-others.md) | fixed |
| A40 | [A patch that stopped gave up its claim while a reboot was pending, and the next took the quorum away](bug-stopped-patch-gives-up-claim.md) | fixed |
| A54 | [A sole survivor that had run alone made a working majority erase its disks](bug-lone-survivor-erases-a-quorum.md) | fixed |
| A72 | [A cluster that was founded while no disk was mounted erased each good disk that came back](bug-blank-cluster-erases-good-disks.md) | fixed |
| AP3 | [The return of an outvoted controller gave the site two leaders](bug-two-leaders-after-an-old-disk.md) | fixed |
| AP4 | [A write that an old disk has outvoted is deleted, though the nodes still run it](bug-nodes-expose-the-old-disk.md) | fixed |
| AP5 | [A plain apply to a site that awaited its restore deleted the running customers](bug-apply-before-the-restore.md) | fixed |
| DU5 | [YAML tags, and all that followed `---`, were passed over in silence](bug-second-yaml-document-is-ignored.md) | fixed |
| F11 | [After a join that was given up, a change was acknowledged on one disk of three](bug-ghost-voter.md) | fixed |
| F12 | [An etcd of the wrong version made its controller erase a good disk](bug-wrong-etcd-erases-a-disk.md) | fixed |
| F12c | [A restore that was never confirmed was not rolled back](bug-unconfirmed-restore-stays.md) | fixed |
| F13 | [A new leader did not check that what it loaded was as new as its election](bug-stale-load.md) | fixed |
| F38e, F37e | [etcd was not compacted while its members kept restarting, and an external one was not checked](bug-etcd-never-compacted.md) | fixed |
| G7 | [A second site with the same etcd prefix took the first one over](bug-shared-etcd-prefix.md) | fixed |
| G9 | [A stale file revived a deleted customer once 100 changes had passed](bug-stale-file.md) | fixed |
| GD4 | [Another document with an earlier `request_id` was answered 200 and not stored](bug-request-id-reused.md) | fixed |
| GD5 | [An empty value removed a password, an ACL or a policy](bug-empty-value-removes-a-guard.md) | fixed |
| K3, Q6 | [A request without a ticket, long given up, undid a later acknowledged change](bug-change-without-a-ticket.md) | fixed |
| KN2 | [An old disk that no witness exposes can outvote an acknowledged write](bug-unexposed-old-disk.md) | limit |
| KN51 | [A leader stepped down if etcd was merely slow](bug-slow-etcd-is-taken-for-none.md) | fixed |
| KN111c | [After going back to 0.2.1, a site's backups could not be restored](bug-backup-after-going-back-is-refused.md) | fixed |
| N1 | [`perch refill` of a host that could not reach the others crashed one leader after another](bug-refill-crashes-leaders.md) | fixed |
| N3 | [A customer that went on crashing took down its I/O nodes in the end](bug-crash-loop-grows-its-term.md) | fixed |
| N8 | [`perch patch --resume` rebooted two controllers at once](bug-resumed-patch.md) | fixed |
| OS2 | [Behind the firewall of the installation guide, the controllers formed no cluster](bug-documented-firewall.md) | fixed |
| OS5 | [Controllers moved to an endpoint that had come back as an empty etcd](bug-endpoint-of-another-cluster.md) | fixed |
| OS6 | [A damaged key hid a customer from the export and from the next leader](bug-damaged-key-hides-a-record.md) | fixed |
| OS7 | [Just after members were removed by hand, a change was acknowledged on one disk](bug-acknowledged-on-one-disk.md) | fixed |
| OS9 | [With the first name server down, a controller never reached an etcd that is given by name](bug-etcd-behind-a-dead-name-server.md) | fixed |
| OW2, OW3 | [A linked folder, or a variable that was not set, deleted customers](bug-folder-and-empty-variable-delete-customers.md) | fixed |
| RF1 | [Two good controllers of three did not regain a quorum while the third was down](bug-majority-waits-for-the-dead-controller.md) | fixed |
| S1, Q1 | [After the sole-survivor step etcd's members held different data, and later changes vanished with one disk](bug-sole-survivor.md) | fixed |
| S2 | [A site whose config took over a second to load never had a leader again](bug-slow-load.md) | fixed |
| S3 | [A large site's backup could never be restored](bug-large-backup.md) | fixed |
| S6, N2 | [A hung etcd member was shown as voting, so a patch took the quorum away](bug-hung-etcd-member.md) | fixed |
| S7 | [Reading an old revision deposed the leader, and a rollback to it was impossible](bug-old-revisions.md) | fixed |
| S8 | [A promotion undid an ACL that was in effect](bug-promotion-undoes-config.md) | fixed |
| S9, O1, N16a | [A standby with old config took over, and the change was still shown as in effect](bug-standby-with-old-config.md) | fixed |
| S10 | [After etcd was set back twice, nodes ran config that was not stored](bug-era-begun-twice.md) | fixed |
| S14 | [A restore that was never stored deleted running customers](bug-unstored-restore-deletes-customers.md) | fixed |
| S15 | [At etcd's quota the site had no leader, and nothing said why](bug-etcd-quota.md) | fixed |
| ST1 | [Applying the printed site stored `<redacted>` as its EVPN passwords](bug-evpn-password-redacted.md) | fixed |
| ST2 | [A pasted character in `perch disable -m` made backups unrestorable and took away the shadow](bug-disable-message.md) | fixed |
| ST3 | [A late prune deleted a customer that was created after it](bug-late-prune.md) | fixed |
| ST4 | [A prune was acknowledged during a trial, and its customer came back](bug-prune-during-a-trial.md) | fixed |
| ST8 | [A site that awaited its restore passed for one without customers](bug-lost-config-passes-for-empty.md) | fixed |
| TL1 | [One flipped bit on one disk of three ended a running customer](bug-leader-on-a-damaged-disk.md) | fixed |
| U25 | [Under the package's systemd unit, a controller was killed as it won an election](bug-unit-kills-the-leader.md) | fixed |
| UX2 | [A bare `perch rollback` undid another token's change](bug-rollback-undoes-anothers-change.md) | fixed |
| XA4 | [A leader of the last release let a late apply undo a newer leader's prune](bug-receipts-under-the-last-release.md) | fixed |
| XA5 | [Under a new leader, a site that awaited its restore passed for empty again](bug-lost-config-under-a-new-leader.md) | fixed |
| XB4 | [One flipped bit on one disk spread to every controller that rejoined](bug-damage-spreads-to-new-disks.md) | fixed |
| Z35 | [A disk from before a sole survivor made good disks count as old](bug-disk-from-before-a-sole-survivor.md) | fixed |
| Z36 | [A used ticket answered 200 to another change of the same length](bug-ticket-for-another-body.md) | fixed |
| Z42 | [A sole survivor's mark that was deleted or forgotten still forced a cluster](bug-mark-that-is-no-longer-meant.md) | fixed |
| Z45 | [A `perch confirm` with no number was called safe to repeat, and confirmed somebody else's trial](bug-repeated-confirm.md) | fixed |
| Z47 | [A leftover force-recovery file can erase a controller's newer etcd data within the hour](bug-fresh-mark-that-is-not-meant.md) | fixed |
| Z48 | [A leader that was frozen through a sole-survivor step could write once over its successor](bug-leader-of-a-lost-history-writes.md) | fixed |
| Z49 | [A disk whose forced start was cut short resumed as a cluster of one](bug-forced-start-cut-short.md) | fixed |
| Z55 | [The status advised a `perch confirm` that could confirm somebody else's trial](bug-advice-to-confirm-any-trial.md) | fixed |

### A key or token can do more than it should

| ids | bug | state |
| --- | --- | --- |
| A11 | [A revoked token that the controllers' files still name came back if its revocation was lost](bug-revoked-token-in-the-node-file.md) | fixed |
| A14 | [A revoked token that the controllers' files still name comes back if no disk and no running node knows of that](bug-revoked-token-with-nothing-left-running.md) | fixed |
| A15 | [With no key, a machine at a dead controller's address cost the site its leader](bug-impostor-at-a-controllers-address.md) | fixed |
| A16 | [Members of etcd went on talking to a revoked key that answered at a member's address](bug-revoked-key-that-is-dialled.md) | fixed |
| A17, A18 | [A host's key could report as another host's ended process, and ping as a running one](bug-host-that-takes-anothers-name.md) | fixed |
| A19, A20, A21 | [A host's key could take most of any node's memory, streams or processor with little effort](bug-one-key-takes-a-whole-node.md) | fixed |
| A22 | [A customer's token could read the name of another customer](bug-customer-told-of-another.md) | fixed |
| A24 | [A host's key could speak as a process whose link was on trial, and have it taken for gone](bug-impostor-of-a-process-on-trial.md) | fixed |
| C2 | [A shadow's stolen key could claim a promotion while its gate could not deny it](bug-shadow-claims-a-promotion.md) | fixed |
| DU3 | [A revocation list that root had copied was ignored, and kept the node from starting](bug-copied-revocation-list-is-unreadable.md) | fixed |
| E1 | [With no key, a few handshakes a second at etcd's ports could cost the site its leader](bug-costly-handshakes-at-etcd.md) | fixed |
| E2 | [A revoked controller stayed in etcd if it had changed its member's URLs beforehand](bug-thief-changes-its-urls.md) | fixed |
| E3 | [A revoked token could keep a patch's claim for ever](bug-revoked-token-keeps-claim.md) | fixed |
| G2, M1 | [The key of any host could fetch any customer's sandbox, with its BGP passwords](bug-bystander-copies-a-sandbox.md) | fixed |
| G3, M4 | [A restore or a sole survivor revived revoked tokens](bug-revoked-token-after-lost-writes.md) | fixed |
| G12 | [A copy with a prefix longer than 128 wrote past an array on the receiving host's stack](bug-copy-with-long-prefix.md) | fixed |
| GD8 | [The shipped audit log had a revocation that was never stored](bug-audit-line-before-commit.md) | fixed |
| GD9 | [One client with a stale token hides a revoked token's attempts from the audit log, and a revoked token is never named](bug-denials-are-hidden.md) | fixed |
| GD10 | [Refused requests pushed every change out of `perch audit`](bug-refusals-empty-the-audit-log.md) | fixed |
| GD11 | [A patch's note could forge an audit record in the leader's log](bug-note-forges-an-audit-line.md) | fixed |
| GD12 | [A provisioner could test guesses of the site's passwords unseen](bug-provisioner-guesses-passwords.md) | fixed |
| GD18 | [One token can take all the room for scrapes, or for uploads, and other tokens then get 503](bug-one-token-takes-all-scrapes.md) | fixed |
| KN41 | [A revoked first token works again if all controllers are installed anew and all other nodes restart](bug-first-token-on-new-machines.md) | fixed |
| LC5 | [A customer's token still read it after it had passed to another tenant](bug-former-tenants-token.md) | fixed |
| S13, X5 | [One report with a host's key used up the customer ids or the eras, or freed a VNI](bug-forged-numbers.md) | fixed |
| TL3 | [A workstation's loss of power took back a key or a revocation](bug-power-loss-takes-back-a-key.md) | fixed |
| TL6 | [A revoked controller's key still opened etcd, if its list was not the longest](bug-etcd-misses-a-revocation.md) | fixed |
| TL7 | [The first token's revocation was never noted if the disk was full at that moment](bug-revocation-not-noted-again.md) | fixed |
| V2 | [The web page sent one site's token to another, and left that site out](bug-fleet-file-misread.md) | fixed |
| X1 | [With no key, ten datagrams a second stopped all forwarding, and two handshakes shut the API](bug-costly-certificate.md) | fixed |
| X2 | [A revoked controller still read and wrote etcd, and could lead](bug-revoked-controller.md) | fixed |
| X2b | [A revoked controller became an etcd voter again after a recovery](bug-revoked-controller-in-a-recovery.md) | fixed |
| X3, M3 | [With no token, requests for metrics starved a node, and false tokens were never limited](bug-scrape-flood.md) | fixed |
| X4 | [With no token, 2 MB of requests made any node take 900 MB](bug-strangers-memory.md) | fixed |
| X6, M2 | [The key of any host could take down any customer](bug-bystander-is-believed.md) | fixed |
| X7 | [A revoked admin token came back at the next election, and ended the valid one](bug-revoked-token-at-an-election.md) | fixed |
| X8 | [One request with a body of many objects froze the leader for 23 s](bug-many-objects.md) | fixed |
| X9 | [An operator's token made a controller take 2.2 GB](bug-config-parsed-for-an-operator.md) | fixed |
| X10 | [An operator's token could shut the admins out, even after it was revoked](bug-operator-shuts-admins-out.md) | fixed |
| X11 | [With no key, a "gone" could be forged wherever a solo runs](bug-reflected-gone.md) | fixed |
| X12, V3 | [A capture could be read with no entry in the audit log](bug-capture-not-audited.md) | fixed |
| Y3 | [A solo that a host's key registered while an era gathered was kept, and could later be given its customer](bug-unordered-solo-is-kept.md) | fixed |
| Z2 | [A host's key could keep its gate deriving keys for busy notices](bug-notices-for-many-incarnations.md) | fixed |
| Z56 | [A revoked token kept its claim on the site if a new token took its name](bug-claim-outlives-a-rotated-token.md) | fixed |
| Z57 | [Two `perch revoke` or `perch renew` at once lost each other's work](bug-two-commands-in-one-folder.md) | fixed |

### A customer stays down or unprotected after a failure

| ids | bug | state |
| --- | --- | --- |
| A61 | [A customer with a thousand switches could not fail over while one of them was off](bug-hub-cannot-change-its-gate.md) | fixed |
| B11 | [With two links cut, a shadow or a standby was put back again and again on a node that could not serve](bug-cut-links-are-forgotten.md) | fixed |
| B15 | [A gate's move to a standby that had just failed with the owner kept the shadow from taking over](bug-move-to-a-lost-standby.md) | fixed |
| B16 | [A partition that began one way left neither side able to serve](bug-one-way-cut-catches-a-pledge.md) | fixed |
| B20 | [A customer that is being served is restarted when its dead owner and the dead target of a gate's move come back](bug-return-after-a-stalled-move.md) | fixed |
| C1 | [An owner, its standby and most controllers fail at once, and the shadow cannot take over](bug-owner-standby-and-controllers-lost.md) | open |
| C4 | [A partition that forms in steps can lose a promotion vote, and then neither side serves](bug-partition-swallows-a-pledge.md) | limit |
| C5 | [A gate that took no orders was replaced for no need, at the cost of the customer's shadow or standby](bug-idle-gate-relieved-at-a-cost.md) | fixed |
| C6 | [A gate that cannot hear the leader is given a term that stops both sides of a partition](bug-deaf-gate-is-given-a-term.md) | fixed |
| CN1 | [With a BMP collector, a VPN route with an IPv6 next hop crashed hosts](bug-bmp-and-an-ipv6-next-hop.md) | fixed |
| CR1 | [A peer's memberships took a border far past its memory](bug-memberships-have-no-bound.md) | fixed |
| F21 | [Probes made a booting router give up its address](bug-probes-look-like-a-conflict.md) | fixed |
| FW2 | [A partner lost a shared service to a leak nine times its size](bug-small-partner-pays-for-a-large-leak.md) | fixed |
| FW3 | [A branch with a partner lost its head office's routes, though they fitted its limit](bug-table-that-fits-is-discarded.md) | fixed |
| FW8 | [After its limit was raised, a customer with partners lacked routes for up to a minute](bug-raised-limit-takes-a-minute.md) | fixed |
| G4 | [A clone of a node, run for 3 s, leaves the leader making terms without end](bug-cloned-node.md) | fixed |
| G434 | [Controllers with empty disks turned off EVPN and origin validation](bug-blank-leader-turns-off-evpn-and-rpki.md) | fixed |
| G530 | [An I/O node can abort just as its last customer leaves](bug-io-node-aborts-after-its-last-customer.md) | fixed |
| GD2 | [One partner's routes cut a shared service off from all other tenants](bug-partners-routes-cut-a-shared-service.md) | fixed |
| GD2b | [A partner that fills a shared service's table can have the service's own router closed](bug-partner-fills-a-services-table.md) | fixed |
| GT1 | [After a power cut from which one host did not return, its customers stayed down](bug-restarted-gate-waits-for-itself.md) | fixed |
| GT6 | [A customer that was configured while its gate was full stays on its host after the room is freed, and the status still says "no room"](bug-no-table-after-room-is-freed.md) | fixed |
| H4 | [Customers stay on a gate that has lost their switch, though a drained I/O node reaches it](bug-drained-gate-not-used.md) | fixed |
| H7 | [A term that starts late is replaced by an identical one as it starts](bug-late-term-replaced-as-it-starts.md) | fixed |
| H24 | [With one office off, a gate that failed just after a new term was replaced only after 1.5 s](bug-new-term-hides-a-silent-switch.md) | fixed |
| H26 | [An owner that resumed in a new term waited afresh for a shadow that had long been out of reach](bug-new-term-waits-afresh-for-a-silent-shadow.md) | fixed |
| J1 | [A customer whose only possible standby cannot reach one of its hosts stays unprotected](bug-standby-cut-from-a-host.md) | fixed |
| J2 | [An owner that reached no controller kept its customer on old config, though the shadow took orders](bug-owner-without-controllers.md) | fixed |
| J3 | [A customer waits for a fence that another I/O node would not need](bug-gate-is-a-poor-witness.md) | fixed |
| K4 | [After a promotion the standby could not take over](bug-standby-useless-after-promotion.md) | fixed |
| K5, M7 | [One customer hid a lost uplink from all, and two took all gates](bug-probe-answers-move-gates.md) | fixed |
| KN24 | [Behind EVPN, a new customer with a deleted one's MAC address is dark while a lost gate's routes linger](bug-evpn-reused-mac-after-a-crash.md) | fixed |
| KN86 | [A partition inside a handover stops a customer, though both sides still reach the core](bug-no-signals-over-the-core.md) | open |
| KN89 | [A gate with no host stops forwarding if it also lacks its standby or a leader](bug-gate-with-no-host-needs-standby-and-leader.md) | open |
| L6 | [After a gate and an owner had restarted, the customer waited another 825 ms for nothing](bug-wait-for-a-gate-that-is-gone.md) | fixed |
| M9 | [A customer that crashes two hosts resets innocent ones](bug-crashes-reset-innocents.md) | open |
| M19 | [A lost uplink reset BFD timers of which `perch apply` does not warn](bug-uplink-resets-unwarned-bfd.md) | fixed |
| N12, Q7 | [One cut link to the leader stops config and repairs for that node's customers](bug-one-cut-link-to-leader.md) | fixed |
| O2 | [A standby that cannot reach the controllers blocks its customers' moves and new shadows](bug-standby-without-leader.md) | fixed |
| O4, Q3 | [A link that lost packets or flapped was never given up, and the site was "healthy"](bug-lossy-link-kept.md) | fixed |
| O5 | [A term that was provably dead was never replaced](bug-dead-term-never-replaced.md) | fixed |
| O6 | [A working gate handed over to a standby that reached no host, or no switch](bug-handover-to-unfit-standby.md) | fixed |
| O11 | [With a gate fenced, a usable I/O node is never used](bug-usable-gate-never-used.md) | fixed |
| O12 | [Brief cuts with no controller left a customer with no owner](bug-no-owner-after-brief-cuts.md) | fixed |
| P4 | [A gate that reaches no other I/O node has its standby changed every second](bug-standbys-changed-without-end.md) | fixed |
| P7 | [The leader kept replacing shadows when it was the owner's link that was slow](bug-slow-owner-link.md) | fixed |
| P8 | [A shadow that fell behind every few seconds was never replaced](bug-relapsing-shadow.md) | fixed |
| P10 | [A gate that reaches no other I/O node, or an owner that reaches no other host, keeps its customer unprotected](bug-member-that-reaches-none-of-its-kind.md) | open |
| P11 | [A customer whose gate had lost both hosts and its standby waited for a fence that a third I/O node would not need](bug-no-better-witness-without-an-owner.md) | fixed |
| P12 | [A customer whose gate has died waits for a fence if no other I/O node reaches its owner](bug-last-io-node-cut-from-owner.md) | fixed |
| P13 | [A customer stayed unprotected if its only possible standby reached neither of its hosts](bug-standby-cut-from-both-hosts.md) | fixed |
| Q2 | [A gate and its owner crash together, and the customer is down until somebody fences them](bug-gate-and-host-lost.md) | limit |
| Q5 | [With owner and shadow lost together, packets were dropped while the replacement rebuilt](bug-no-copy-drops-packets.md) | fixed |
| Q9, L4 | [Two hosts that stall for 2 s lose all their shared customers' sessions](bug-two-hosts-stall.md) | fixed |
| RC11 | [Owner, standby and only the leader are lost or cut off, and BFD at 3 x 300 ms resets the sessions](bug-owner-standby-and-leader.md) | fixed |
| RC12 | [With gate and owner silent a customer has no owner, and with no host nobody withdraws its routes](bug-no-owner-and-no-withdrawal.md) | open |
| RV6 | [A drain during a recovery leaves a standby without the last routes, and the customer is still called `protected`](bug-new-standby-lacks-last-routes.md) | fixed |
| S5 | [A leader that reaches no node leads for ever](bug-deaf-leader.md) | fixed |
| SX3b | [A new `vpn.import_policy` cuts off a PE that has no route at that moment](bug-new-policy-ends-a-pes-grace.md) | fixed |
| SX8 | [A partner with many routes lost them all for another's smaller leak](bug-partner-pays-for-a-leak.md) | fixed |
| SX8b | [A partner loses its routes if another has all but filled a shared service's memory](bug-partner-pays-for-memory.md) | open |
| TL8 | [A replaced machine that booted again took its name back at an election](bug-replaced-machine-takes-its-name-back.md) | fixed |
| VD1, VD2 | [A busy border on a host that is short of memory got no new shadow](bug-busy-border-gets-no-shadow.md) | fixed |
| W1 | [A customer that crashes its hosts kills two more if they are slow to come back](bug-blame-comes-late.md) | fixed |
| XB1 | [A replaced machine took its name back while its successor stalled](bug-replaced-machine-returns-at-a-stall.md) | fixed |
| XE1, XE3 | [A customer over its limit discarded an innocent PE's routes](bug-wrong-partner-is-shed.md) | fixed |
| XF1, XF3 | [A shared service discarded a small partner's routes, or closed its only useful session](bug-small-partner-pays-for-a-leak.md) | fixed |
| YE1 | [Behind EVPN, a circuit stays dark after a mended loop at a leaf that is not among its `switches`](bug-conflict-at-an-unlisted-leaf.md) | fixed |
| YE2 | [Once a gate has outbid an EVPN route, a failover to an I/O node of 0.2.0 leaves the customer dark](bug-old-standby-after-an-outbid.md) | fixed |
| YE3 | [A new customer with a deleted one's MAC address is dark after a gate's loss, if the fabric sends I/O nodes none of each other's routes](bug-reused-mac-without-reflection.md) | fixed |
| Z24 | [A repair waited 96 s for a member that was short of CPU, although the other was dead](bug-slow-member-delays-repair.md) | fixed |
| Z26 | [The leader sent customers back to a gate that they had just failed over from](bug-leader-undoes-failover.md) | fixed |
| Z59 | [Keeping copies off one machine moved customers for ever, and left others with no shadow](bug-machine-as-a-hard-rule.md) | fixed |
| Z63 | [A customer that hangs hosts which are very short of CPU could end more than two](bug-hang-on-starved-hosts.md) | fixed |
| ZC2 | [A gate's stall of 0.2 s darkened a circuit that its standby had missed](bug-short-stall-with-a-stale-standby.md) | fixed |
| ZC3 | [With `forwarding: host`, the loss of owner, standby and leader resets sessions with BFD](bug-no-table-no-bfd-grace.md) | fixed |

### Sessions reset, routes are wrong, or packets are lost

| ids | bug | state |
| --- | --- | --- |
| A48 | [With three racks and two I/O nodes, the loss of one rack reset BFD sessions](bug-rack-with-owner-standby-and-leader.md) | fixed |
| A80 | [Routes were withdrawn after the loss of both hosts under a new leader, although the gate could date the fault](bug-promoted-shadow-hides-the-date.md) | fixed |
| AP2 | [Across an upgrade, a late disable of a border's peer undid a later enable](bug-late-disable-across-an-upgrade.md) | fixed |
| B13 | [A customer that was deleted inside its gate's handover told no peer](bug-deletion-inside-gate-move.md) | fixed |
| B14 | [A customer that was deleted just after its gate or owner had failed told no peer](bug-deletion-inside-failover.md) | fixed |
| B31 | [A stall or crash of the owner lost every packet to a host that was not yet resolved](bug-stand-in-drops-first-packets.md) | fixed |
| B33 | [One office's scan or flood cost another its first packets and its ICMP errors](bug-scan-blocks-other-offices.md) | fixed |
| B34 | [A flood of pings at a circuit's address reset that circuit's sessions](bug-pings-use-up-control.md) | fixed |
| B35 | [After a restart from a copy, an absent router's path hid the fresh path of another](bug-withheld-path-hides-a-fresh-one.md) | fixed |
| B36 | [After a stall, the gate dropped the owner's ARP request along with a packet that it had reclaimed](bug-request-dropped-with-a-reclaimed-packet.md) | fixed |
| B37 | [During a stall of the owner, a stream to a dead host cost other offices their first packets](bug-dead-host-takes-the-deferred-room.md) | fixed |
| B38 | [A flood of long pings, or of UDP, at a circuit's address reset that circuit's sessions](bug-other-floods-use-up-control.md) | fixed |
| B39 | [Packets that wait for a neighbour's answer are lost if their owner fails with its standby, or just after a move or a promotion](bug-crash-loses-waiting-packets.md) | fixed |
| B39b | [Packets that wait for a neighbour are lost if their owner crashes](bug-waiting-packets-die-with-their-owner.md) | open |
| B40 | [A flood of TCP at a closed port of a circuit's address reset that circuit's sessions](bug-tcp-flood-uses-up-control.md) | fixed |
| B41 | [A packet to a new host could leave twice if the network between nodes reordered datagrams](bug-recalled-packet-leaves-twice.md) | fixed |
| B42 | [A stranger's flood at the port of BGP or BFD reset that circuit's sessions](bug-syn-flood-at-bgp-port.md) | fixed |
| B45 | [The announcements of a customer with many switches stalled its new gate, and reset other customers' sessions](bug-announcements-stall-the-gate.md) | fixed |
| B46 | [At a promotion the policers charged again for the packets that had waited, and dropped live ones](bug-promotion-polices-twice.md) | fixed |
| B47 | [The announcements of many customers with many switches stall their new gate, and reset other customers' sessions](bug-many-announcements-stall-the-gate.md) | fixed |
| B48 | [After a restart from a copy, packets can loop between two PEs until a late reflector's End-of-RIB](bug-loop-until-a-late-end-of-rib.md) | fixed |
| B49 | [A circuit that was added to a running customer was never announced](bug-new-circuit-is-not-announced.md) | fixed |
| B50 | [A BGP session went on sending frames over a circuit's lowered MTU, and stalled](bug-session-ignores-a-lower-mtu.md) | fixed |
| B51 | [Beside customers with many switches, a customer's later circuits never heard of its new gate](bug-late-circuits-are-not-announced.md) | fixed |
| B52 | [If a gate's new customers needed some 400,000 copies to announce each circuit once, the last circuits could miss every announcement](bug-announcements-run-out.md) | fixed |
| B55 | [After a gate's crash, the last of its customers' circuits stays dark 5 ms longer for each 1,000 switch ports that moved](bug-paced-announcements-come-late.md) | open |
| B60 | [A flood from a neighbour's own address at the port of BGP or BFD reset that circuit's sessions](bug-flood-from-a-neighbours-address.md) | fixed |
| BD3 | [When a gateway PE with BFD is shut down or rebooted, half of the Internet traffic is lost for 115 s](bug-border-ignores-bfd-in-a-restart.md) | fixed |
| BD4 | [120 s after a gateway is drained, all that the Internet sends through it to `internet: default` customers is dropped](bug-drained-gateway-is-an-unknown-pe.md) | fixed |
| BD5 | [Joining two sites border to border cuts the VPNs that already span them, until the second site is changed too](bug-joining-sites-withdraws-routes.md) | fixed |
| BD6 | [Behind borders, a reflector on a slow link keeps a crashed customer's routes far beyond 120 s](bug-slow-reflector-keeps-dead-routes.md) | fixed |
| BD7 | [A border that was out of reach brings withdrawn routes back, and one that lacks a session outvotes a withdrawal for a minute](bug-border-brings-back-withdrawn-routes.md) | fixed |
| BD8 | [A gateway that also has an IPv6 default route is not left at once: its IPv4 traffic is lost until its whole table is withdrawn](bug-dual-stack-gateway-is-left-late.md) | fixed |
| BD9 | [After the hosts restart, live routes whose target a policy adds are withdrawn from the VPN's other offices](bug-target-added-by-policy.md) | fixed |
| BD10 | [A reflector that is back after 80 s gets a border's End-of-RIB before its routes, so other PEs drop them](bug-border-ends-rib-before-its-routes.md) | fixed |
| BD11 | [When a reflector with RT constraint restarts gracefully, the borders withdraw all of the site's routes from it](bug-reflector-with-rt-constraint-restarts.md) | fixed |
| BD12 | [With `bfd` between sites, a site whose hosts restart is withdrawn everywhere after 0.9 s, though its gates still forward](bug-bfd-between-sites-ends-the-offer.md) | fixed |
| BD13 | [A backup office cannot send to the Internet from its public prefix](bug-backup-office-cannot-send.md) | fixed |
| BD15 | [The Internet's route beats a customer's own backup route](bug-internet-beats-a-backup-route.md) | fixed |
| BD16 | [Behind borders, a stranger with the same RD hides a route even between offices of one site](bug-shared-rd-behind-borders.md) | fixed |
| BD17 | [A drained gateway goes on getting the traffic of a customer that has a default route of its own](bug-drained-gateway-keeps-its-specifics.md) | fixed |
| BD21 | [After a session to one border is reset, 200 blackholes are exported](bug-more-than-100-blackholes.md) | fixed |
| BD22 | [A reflector keeps a dead route for 135 s if its customer crashes twice and then the borders restart](bug-border-misdates-a-second-crash.md) | fixed |
| BH1 | [A router that dies together with both of its customer's hosts keeps its routes, though its BFD is down](bug-router-dies-with-both-hosts.md) | fixed |
| C7 | [A slow shadow keeps a gate on a lost path until BFD falls](bug-slow-shadow-keeps-a-gate-on-a-lost-path.md) | fixed |
| CN2 | [A policy that scrubbed communities let a dead router's route beat its backup](bug-policy-strips-llgr-stale.md) | fixed |
| CN3 | [A router missed the Cease if the same apply changed its password](bug-cease-signed-with-the-new-password.md) | fixed |
| CR2 | [A hub with a target for each spoke stalled both borders for minutes](bug-hub-with-many-targets-stalls-borders.md) | fixed |
| CR3 | [Giving a running site its first RPKI caches stops its Internet customers' routing while those are silent](bug-first-rpki-cache-stops-routing.md) | fixed |
| CR5 | [Adding slow BFD withdraws a static route that works](bug-slow-bfd-withdraws-a-working-route.md) | fixed |
| CR6 | [A static route with BFD at 3 x 100 ms outlives its router for 4 s, if another user of the session has `multiplier: 1`](bug-shared-bfd-takes-the-slower-timers.md) | fixed |
| CR9 | [While a reflector does not read, one customer's flaps fill both borders' memory](bug-flaps-fill-a-border-for-a-stuck-peer.md) | fixed |
| CR10 | [A VPN whose 5,000 offices share two prefixes takes 35 to 78 s to learn, not half a second](bug-prefix-of-many-offices.md) | fixed |
| CT1 | [An invalid route passed origin validation by a BLACKHOLE that the policy removed](bug-blackhole-community-passes-rpki.md) | fixed |
| CT2 | [After the loss of both hosts, a dead static next hop took the traffic from its backup](bug-dead-next-hop-returns.md) | fixed |
| CT3 | [With two DHCP servers, one whose next hop is not yet resolved is never sent a request](bug-dhcp-server-is-never-asked.md) | fixed |
| CT4 | [Full-size packets to a tagged or jumbo circuit vanish in a narrow underlay, with no ICMP, while the status says `healthy`](bug-narrow-path-goes-unmeasured.md) | fixed |
| CT5 | [After a customer's loop of 2 s between two EVPN leaves, the documented remedy leaves the circuit dark, and the status turns `healthy`](bug-evpn-conflict-outlasts-the-move.md) | fixed |
| CT7 | [A multihop session across a link with a smaller MTU delivers no route, and is reset every 9 s](bug-multihop-session-stalls-at-a-narrow-link.md) | fixed |
| CT8 | [Adding a multihop neighbour withdraws a working static route that has BFD with the same router](bug-multihop-neighbour-breaks-static-bfd.md) | fixed |
| CT9 | [A router that says AdminDown loses its static routes, unless this sandbox has seen the session up](bug-admin-down-loses-its-routes.md) | fixed |
| CT10 | [A multihop neighbour's BGP crosses the underlay as best effort](bug-multihop-bgp-is-best-effort.md) | fixed |
| CT12 | [Rejecting `unverified`, as the guide advises, filters every private route of a customer with Internet access](bug-private-routes-are-unverified.md) | fixed |
| CT13 | [A circuit gets twice its share of voice if some of its packets go through the sandbox](bug-voice-share-is-given-twice.md) | fixed |
| CT17 | [An I/O node reset its EVPN sessions when the fabric sent over 100 messages a second](bug-evpn-updates-count-as-handshakes.md) | fixed |
| CT18 | [One customer's router lowers the MTU of another customer's circuit, on an underlay that is wide enough](bug-one-router-narrows-another-customer.md) | fixed |
| CT20, PB6 | [When IPv6 is taken off a circuit, its hosts keep their addresses for 30 days](bug-last-subnet-is-not-taken-back.md) | fixed |
| DL1 | [A live route could go missing as borders of two sites returned from one fault](bug-crossed-losses-of-borders.md) | fixed |
| DL2 | [A PE's fresh routes are filtered 112 s after its restart, if the borders have restarted since](bug-restarted-pes-fresh-routes-are-filtered.md) | fixed |
| DL3 | [Another site lost an office's routes, if that office was away for 25 s and a border A was lost too](bug-absent-office-and-lost-border-a.md) | fixed |
| DL3b | [After a live upgrade of two joined sites, one's border B still gave a lost customer only 25 s](bug-upgraded-site-is-not-known-to-heed-ages.md) | fixed |
| DR5 | [Turning `multihop` on or off is "in effect", but the neighbour's routes stay as they were](bug-multihop-changed.md) | fixed |
| EX1 | [With no leader, restarted sandboxes send the reflectors more than `recovery_updates_per_s`](bug-leaderless-hosts-exceed-the-budget.md) | open |
| EX2 | [Behind borders, a recovery's withdrawals reached the reflectors at any rate](bug-borders-withdrawals-exceed-the-budget.md) | fixed |
| EX3 | [When a large customer was lost for good, a reflector on a slow link lost the other customers' routes too](bug-slow-reflector-loses-live-routes.md) | fixed |
| EX4 | [A border's peer that names very many targets is sent routes that it did not ask for](bug-many-memberships-get-every-route.md) | open |
| F1 | [A flood through one customer's long ACL reset other customers' sessions](bug-flood-through-long-acl.md) | fixed |
| F2 | [A customer could stall its host with ARP, within the default limits](bug-costly-control-frames.md) | fixed |
| F3 | [When one of two switches died, sessions were reset although the router was heard through the other](bug-second-switch.md) | fixed |
| F4 | [The gate dropped gratuitous ARP on the core, so a gateway's failover blackholed backbone traffic for 12 s](bug-gratuitous-arp-on-core.md) | fixed |
| F5 | [After a restart from a shadow that was behind, BFD failed the new session and withdrew a live router's routes](bug-bfd-after-restart.md) | fixed |
| F8 | [A circuit with link-local addresses was a path MTU black hole for every other site](bug-link-local-too-big.md) | fixed |
| F9 | [With `data_pps`, a flood on one policed circuit took down the customer's other offices](bug-data-limit-across-circuits.md) | fixed |
| F10 | [An anycast or proxied IPv6 next hop never recovered from a new MAC](bug-anycast-next-hop.md) | fixed |
| F11 | [One packet from another circuit failed the BFD of a link-local neighbour](bug-link-local-bfd.md) | fixed |
| F12 | [ACL rules for IPv6's extension headers were accepted, but matched nothing](bug-acl-extension-headers.md) | fixed |
| F13 | [Packets that waited for a neighbour were sent when their host became the owner again, however much later](bug-old-waiting-packets.md) | fixed |
| F14 | [A policer that was raised kept its debt from the old rate](bug-raised-policer.md) | fixed |
| F15b | [A new export target costs a customer all its routes at an FRR or GoBGP reflector](bug-new-export-target-withdraws-all-routes.md) | fixed |
| F22 | [A route kept a next hop that had stopped answering](bug-dead-next-hop.md) | fixed |
| F22b | [Static routes were withdrawn as a short partition healed](bug-cut-off-sandbox-withdraws-static-routes.md) | fixed |
| F23 | [VPN routes that Perch could not use reset sessions, invented prefixes and beat usable ones](bug-unusable-vpn-routes.md) | fixed |
| F24 | [A MAC that moved to a circuit's other switch was dark for up to a minute](bug-moved-mac.md) | fixed |
| F25 | [A rebooted router's stale route beat its backup after BFD had failed](bug-stale-route-outlives-bfd.md) | fixed |
| F26 | [`remove_private_as` hid the neighbour's own AS](bug-private-as-hides-a-loop.md) | fixed |
| F27 | [Over equal-cost paths, ICMP errors missed the machine whose packet they quoted](bug-icmp-errors-miss-their-flow.md) | fixed |
| F29 | [A neighbour in the site's own AS was accepted, and discarded every route](bug-neighbour-in-our-as.md) | fixed |
| F31b | [One lucky answer let a standby take over from a gate whose switch faltered for every node](bug-lucky-standby-vouches.md) | fixed |
| FW1 | [Long packets from a second data centre vanished with no ICMP](bug-too-big-by-a-second-hub.md) | fixed |
| FW4 | [The Internet got no ICMP from a customer with a default route of its own](bug-no-too-big-for-the-internet.md) | fixed |
| FW5 | [Splitting a static route sent packets by the default route for a moment](bug-split-static-route-leaks.md) | fixed |
| FW6 | [The gate's strict uRPF dropped an anycast address beyond its 64th circuit](bug-anycast-on-many-circuits.md) | fixed |
| FW7 | [An ACL that permits UDP dropped later IPv6 fragments behind another header](bug-later-fragment-behind-a-header.md) | fixed |
| G301 | [Packets that wait for a neighbour's answer are lost if the gate changes and then the owner fails](bug-new-gate-lacks-waiting-packets.md) | fixed |
| G302 | [Sessions that had just opened were reset when both hosts stalled for two seconds](bug-stalled-hosts-of-new-sessions.md) | fixed |
| G304 | [After the loss of both hosts, a few packets took a route that the peers had seen withdrawn](bug-gate-sweeps-after-the-peers.md) | fixed |
| G310 | [Where hosts forward, packets are lost when owner and shadow fail together](bug-hosts-lost-without-a-table.md) | fixed |
| G349 | [A blackhole route with NO_EXPORT never reached the upstream router](bug-blackhole-stops-at-the-gateway.md) | fixed |
| G351 | [A hand-written RD that a stranger has too hides routes at FRR and GoBGP](bug-shared-rd-hides-routes-at-frr-and-gobgp.md) | fixed |
| G361 | [Routes were withdrawn because Perch's own limit dropped their next hops' ARP replies](bug-policed-replies-kill-next-hops.md) | fixed |
| G383 | [With no host left, traffic stopped after half a minute, though the gate had the routes](bug-no-host-answers-arp.md) | fixed |
| G395 | [A border's peer that is shut down keeps the site's routes if it has BFD](bug-shut-down-peer-keeps-routes.md) | fixed |
| G397 | [A drained Internet gateway got traffic from a sandbox that started afterwards](bug-drained-gateway-gets-traffic-again.md) | fixed |
| G420 | [A sandbox passed on packets from a PE whose routes it had all filtered, and its gate did not](bug-filtered-routes-allow-transit.md) | fixed |
| G430 | [A static route whose BFD is down is used for 5 s after a double crash](bug-failed-static-route-returns-after-a-crash.md) | fixed |
| G431 | [A multihop router behind a disabled circuit was neither told nor listed](bug-multihop-peer-of-a-disabled-circuit.md) | fixed |
| G432 | [Hosts kept their default router on a disabled circuit](bug-no-final-router-advertisement.md) | fixed |
| G462 | [A customer's router with BFD kept its routes after its neighbour was removed](bug-router-with-bfd-keeps-routes-after-removal.md) | fixed |
| G463 | [A border's session flapped after a long partition had healed](bug-border-session-flaps-after-a-long-cut.md) | fixed |
| G490 | [A reflector running FRR that is short of CPU can drop a restarted sandbox's routes for a few seconds](bug-slow-frr-drops-a-restarted-sandbox.md) | open |
| G511 | [Behind borders, a new customer was sent older states of its routes](bug-lab-changes-a-route-that-is-still-arriving.md) | fixed |
| G591 | [A host aborts if an old gate is heard again while a sandbox is being copied](bug-copy-meets-an-announcement.md) | fixed |
| G602 | [A gateway that lacks one family's default route goes on getting the traffic of a customer with a default route of its own](bug-half-drained-gateway-keeps-its-specifics.md) | fixed |
| G605 | [Packets were lost for 0.3 ms when a gate that had stalled in a move woke](bug-returning-gate-drops-frames.md) | fixed |
| G606 | [Behind EVPN, a replaced router's second address can keep the old MAC](bug-evpn-second-address-keeps-the-old-mac.md) | fixed |
| G614 | [When a gate's path to a switch narrows, an open BGP session stalls at its next large update and is reset](bug-path-narrows-under-a-session.md) | fixed |
| G614b | [When the path from a router narrows under a session, its next large update resets the session](bug-routers-segments-stall-on-a-narrowed-path.md) | open |
| GD14 | [A change that was never stored made the hosts drop their RPKI data](bug-uncommitted-rpki-caches.md) | fixed |
| GD15 | [A multihop session on its backup circuit falls to a blind flood of SYNs](bug-multihop-flood-on-the-backup-circuit.md) | fixed |
| GD16 | [One customer's long packets use up an Internet gateway's too-big messages, and other customers' long packets vanish unanswered](bug-too-big-is-shared-at-a-gateway.md) | fixed |
| GD19 | [A static route stays in use with its BFD down, after `bfd` is taken off and put back](bug-static-bfd-verdict-outlives-its-session.md) | fixed |
| GD21 | [A packet that waited for ARP keeps an EF mark that its circuit has not bought](bug-waiting-packet-keeps-its-mark.md) | fixed |
| GK2 | [Behind a gate of 0.2.1, a silent owner cost 370 ms of packets once the hosts were upgraded](bug-earlier-gate-loses-packets-at-a-promotion.md) | fixed |
| GK5 | [A table that moves into or out of the kernel has no last routes until it has been sent again](bug-reloading-table-has-no-last-routes.md) | fixed |
| GK5b | [A table that takes over a second to be sent whole leaves no last routes until it has arrived](bug-slow-whole-table-has-no-last-routes.md) | open |
| GT2, GT3, CT15, CT21 | [A replacement never learned of the stations that its gate was forwarding to](bug-replacement-lacks-the-gates-neighbours.md) | fixed |
| GT5 | [Hosts that were heard again for a few seconds started the gate's 108 s afresh](bug-brief-return-prolongs-last-routes.md) | fixed |
| H8 | [A customer's own lossy circuit moved its gate, and had other gates refused](bug-shared-loss-moves-gates.md) | fixed |
| H9 | [BFD can fall before a lossy path to a switch is given up](bug-lossy-uplink-outruns-bfd.md) | limit |
| H20 | [A copy that was out of date announced routes that had been withdrawn](bug-old-copy-announces-withdrawn-routes.md) | fixed |
| H21 | [A router that had negotiated a short hold time dropped live routes while the leader waited for dead hosts](bug-negotiated-hold-time.md) | fixed |
| H25 | [With a long `linger_us`, a gate that dies after a false alarm resets fast BFD](bug-linger-stretches-a-false-alarm.md) | fixed |
| HW1 | [Under `forwarding: host`, an owner that stalls and is replaced loses the packets that it was sent](bug-stalled-owner-loses-its-packets.md) | open |
| I5 | [A quarantined customer's crash loop freezes its neighbours on the core](bug-crashed-solo-spins-its-deputy.md) | fixed |
| IS1 | [Routes that were discarded as loops stayed missing once they were none](bug-discarded-loops-stay-missing.md) | fixed |
| IS2 | [A router without route refresh does not send again the loops that a former `max_prefix` discarded](bug-loops-of-a-router-without-refresh.md) | fixed |
| IS3 | [A PE that passed its limit while a config was worked through kept its routes](bug-leak-during-a-walk-stays.md) | fixed |
| K7 | [An empty list in a policy's condition accepted every route](bug-empty-condition.md) | fixed |
| K10 | [A dual-homed prefix was blackholed for 109 s beside a live backup](bug-dual-homed-prefix-blackholed.md) | fixed |
| K11 | [A dead core gateway blackholed its flows for 12 s beside a live one](bug-dead-core-gateway.md) | fixed |
| K15, M10 | [Routes stayed stale for over 120 s after a restore and a loss of power, or after a clock stood still](bug-outage-dated-too-late.md) | fixed |
| KN13 | [Routes that only one border had go at once when it restarts](bug-lost-borders-own-routes-go-at-once.md) | fixed |
| KN13b | [A lost border's routes went at once, if the other had lost their peer shortly before](bug-second-lost-border-drops-live-routes.md) | fixed |
| KN20 | [While a customer has no host, packets over a circuit's MTU are lost](bug-large-packets-need-a-host.md) | fixed |
| KN21 | [Behind a border that is a quarter full, a new customer lacks its VPN's routes for up to a minute](bug-new-customer-waits-for-a-refresh.md) | open |
| KN22 | [A stranger at another vendor's PE hides a customer's routes, if it has the same RD](bug-other-pe-with-the-same-rd.md) | open |
| KN23, ZA1 | [A PE that clears the bottom-of-stack bit loses its routes if their RD looks like a label](bug-rd-is-read-as-a-label.md) | limit |
| KN27 | [Live routes are withdrawn if the only reflector is down for 80 s while one sandbox is absent](bug-late-reflector-waits-for-an-absent-sandbox.md) | open |
| KN28 | [If one packet is lost as a circuit is removed, its router is never told](bug-lost-cease-is-not-repeated.md) | fixed |
| KN29a, KN29 | [In a gate's move, the packets of one circuit passed those of another](bug-new-gate-teaches-circuits-one-by-one.md) | fixed |
| KN40 | [A customer that has moved to a host with no RPKI data accepts invalid routes](bug-rpki-fails-open-after-a-move.md) | fixed |
| KN40b | [An invalid route is accepted if its customer loses both hosts while the RPKI caches are down](bug-restart-forgets-rpki-data.md) | fixed |
| KN46 | [One customer's allowed subnets can close an Internet gateway's sessions](bug-exports-beyond-a-gateways-limit.md) | fixed |
| KN65 | [One partition that cuts off a customer's gate and shadow resets its sessions with BFD](bug-parted-gate-and-shadow-reset-bfd.md) | fixed |
| KN69 | [Taking `bfd` off a neighbour reset its session with BIRD and FRR](bug-taking-bfd-off-resets-the-session.md) | fixed |
| KN77 | [A gate's crash resets sessions with BFD, if the standby has missed any change](bug-stale-standby-resets-bfd.md) | fixed |
| KN77b | [A failover to a standby that has missed a change of circuits resets sessions with BFD](bug-standby-lacks-a-new-circuit.md) | open |
| KN78 | [With both hosts lost and no table at the gate, a working static route gives way to its backup until BFD is up](bug-static-route-waits-for-bfd.md) | fixed |
| KN93 | [Reflectors keep a route that died while a border had no host, for up to 75 s](bug-reflector-keeps-what-died-with-no-border.md) | open |
| KN101 | [Broadcast ARP in a neighbour's name could use up a low `control_pps`](bug-broadcasts-use-up-a-low-limit.md) | fixed |
| KN119b | [Packets are still lost 10 s after one reflector is cut off](bug-packets-lost-after-a-reflector-is-cut-off.md) | open |
| KN120, KN10 | [When 80 customers lose both hosts on a busy machine, live routes are withdrawn from the backbone](bug-crash-80-withdraws-live-routes.md) | open |
| KN123 | [While machines failed, customers' routers got updates that no change explained](bug-machines-fail-sends-unexplained-updates.md) | fixed |
| KN140 | [By default, a site with gateways drops customers' own MPLS in UDP](bug-customers-own-tunnels-are-dropped.md) | open |
| LD1 | [Live routes are withdrawn from the backbone while seven eighths of the recovery budget lie unused, if other customers have a router switched off](bug-budget-goes-to-idle-hosts.md) | fixed |
| LD2, LD3 | [Beside a large backbone, a border's copy or a reflector's restart stalled and crashed hosts](bug-border-works-in-one-step.md) | fixed |
| LD4 | [One VPN with many members fills both borders, and another VPN loses a route that it had](bug-one-vpn-fills-the-borders.md) | fixed |
| LD5 | [With borders, `recovery_updates_per_s` causes the flood that it is meant to prevent, and does not bound it](bug-pacing-floods-the-reflectors.md) | fixed |
| LD7, RC8 | [The slower border brought back routes that had been replaced or withdrawn](bug-route-goes-back-in-time.md) | fixed |
| LD8 | [A low `recovery_updates_per_s` is accepted and exceeded sixfold](bug-budget-has-a-hidden-floor.md) | fixed |
| LD9b | [A replaced gate that woke from a pause could send a large late batch, and its customer then lost packets](bug-late-batch-costs-packets.md) | fixed |
| LK1, ZA2, ZC1 | [One member of a gate's bond that was dead both ways reset a protected customer's sessions](bug-link-dead-both-ways.md) | fixed |
| LK1b | [One dead member of a gate's wide bond can reset sessions with BFD at 3 x 300 ms](bug-dead-link-outruns-bfd.md) | open |
| LK2 | [One narrow link among several lost a share of the long packets for good, while the site was `healthy`](bug-one-narrow-link-of-four.md) | fixed |
| LK4 | [An owner that woke from a long pause announced dead routes again](bug-pause-brings-back-dead-routes.md) | fixed |
| LK5 | [Parting two sites withdrew their live routes for a moment, though a shared reflector had them](bug-parting-sites-withdraws-routes.md) | fixed |
| LX1 | [A reflector's restart sent packets by withdrawn routes](bug-returning-reflector-brings-routes-back.md) | fixed |
| LX2 | [A replaced border B sent the reflectors its table a second time, at any rate](bug-renewed-offer-floods-the-reflectors.md) | fixed |
| LX2b | [If border B is lost again while it renews its offer, the reflectors drop its routes at once](bug-border-lost-while-it-renews.md) | open |
| M11 | [`perch reflector-config` printed for a reflector that never withdraws](bug-openbgpd-as-reflector.md) | fixed |
| ME3 | [A gate's move reorders or loses packets if the old gate is over a second behind](bug-old-gate-over-a-second-behind.md) | open |
| ME4 | [A gate that is cut off between two terms of its own can cost packets after its standby has taken over](bug-gate-cut-off-between-its-terms.md) | open |
| MV1 | [A swap with a lagging shadow leaves the customer without a new standby](bug-swap-names-a-lagging-shadow.md) | fixed |
| O16 | [One lost datagram made a later crash withdraw the customer's routes](bug-lost-end-of-recovery.md) | fixed |
| OP2 | [One `perch clear` resets a session with BFD twice, and blames the second reset on the path](bug-clear-with-bfd.md) | fixed |
| OS1 | [A gate whose kernel has no route to a switch hands over too late or not at all, and a protected customer's sessions reset](bug-gate-without-a-route.md) | fixed |
| OS3 | [After a narrow detour of two seconds in the underlay, full-size packets vanish and BGP resets again and again, for up to ten minutes](bug-kernel-remembers-a-narrow-path.md) | fixed |
| OS4 | [A link that damages a third of an owner's datagrams is never left, the site is `healthy`, and the metric says that a socket overflows](bug-damaged-datagrams-hide-a-bad-link.md) | fixed |
| OS10 | [The kernel path sends data to a next hop that the machine's routes do not give, while probes and BGP pass and the site is `healthy`](bug-kernel-path-has-another-next-hop.md) | fixed |
| OV1 | [A gate's move reordered packets if the old gate was behind](bug-lagging-old-gate-reorders-packets.md) | fixed |
| PA1 | [A route that is newer than a move's checks can come twice](bug-new-route-in-a-change-of-pair.md) | limit |
| PB1 | [Behind the guide's leaves, packets do not follow a MAC address to another leaf for 25 to 30 s](bug-evpn-router-moves-to-another-leaf.md) | fixed |
| PB2, CT19 | [Behind EVPN, packets go back to a dead leaf for 30 s, after they had followed the router that took over](bug-evpn-old-route-draws-packets-back.md) | fixed |
| PB3 | [One dead link of four or more resets a protected customer's sessions, though the standby's path is clean](bug-one-dead-link-of-many.md) | fixed |
| PB4 | [When an EVPN session comes up, a dead IPv6 next hop takes its traffic back from the working backup for 16 s](bug-evpn-route-revives-a-dead-next-hop.md) | fixed |
| PB5 | [Behind a switch that snoops MLD, IPv6 hosts get no router and no lease, and cannot resolve their gateway](bug-snooping-switch.md) | fixed |
| PB8 | [A multicast stream of 100 Mbit/s on a customer's LAN makes up to half of its ARP and DHCP requests fail](bug-multicast-stream-starves-arp-and-dhcp.md) | fixed |
| PB9 | [Behind EVPN, a standby router that takes over on a quiet leaf gets no packets for 20 s, though its leaf announces it](bug-evpn-route-from-a-quiet-leaf-is-ignored.md) | fixed |
| PC4 | [A stall of 3 s of a border's two hosts reset a session of every customer](bug-stall-resets-every-session-to-a-border.md) | fixed |
| PD1 | [After the hosts restarted, an office without BGP was cut off from its VPN until the other office's router was back](bug-office-without-bgp-loses-last-routes.md) | fixed |
| PD2 | [Packets that waited for ARP through a gate's move were delivered again, if the owner and then the new gate failed](bug-waiting-packet-leaves-twice.md) | fixed |
| PE1 | [Turning RPKI on withdrew valid routes until the hosts had loaded the data](bug-first-cache-withdraws-valid-routes.md) | fixed |
| PE2 | [Hosts behind a slow RPKI cache never tried the next, and the site was `healthy`](bug-slow-cache-is-not-reported.md) | fixed |
| PE3 | [The loss of gate and standby together reset sessions with the default BFD](bug-gate-and-standby-reset-bfd.md) | fixed |
| PE3b | [The loss of gate and standby together resets sessions whose BFD is faster than 3 x 300 ms](bug-gate-and-standby-reset-fast-bfd.md) | open |
| PF4 | [A short stall of all hosts resets sessions that have BFD, whatever their hold time](bug-common-stall-resets-bfd-sessions.md) | fixed |
| PF6 | [With both hosts lost, any change to an import policy ends its neighbours' last routes](bug-harmless-change-ends-last-routes.md) | fixed |
| PT1 | [A host that left a slow RPKI cache never reached the next, and `perch patch` stopped waiting for its data](bug-slow-cache-is-never-left.md) | fixed |
| PX1 | [One gateway of two that answers ARP but forwards nothing, or no BGP, parts a VPN](bug-half-dead-gateway-parts-a-vpn.md) | fixed |
| PX1b | [Flows stay on a core gateway that drops only MPLS in UDP](bug-gateway-that-drops-only-tunnels.md) | open |
| PX1c | [Behind gateways that track connections, a little loss stalls sessions for 2 s](bug-detours-cross-stateful-gateways.md) | fixed |
| PX1d | [If one gateway filters ICMP and the other drops BGP, every session to the borders is lost](bug-sessions-shun-a-gateway-that-filters-icmp.md) | fixed |
| PX2 | [A gateway with a smaller MTU stalls routes, and sessions to the borders reset every 9 s](bug-narrow-gateway-stalls-routes.md) | fixed |
| PX2c | [Customers' large packets vanish at a gateway whose MTU is under `core.mtu`](bug-large-packets-vanish-at-a-narrow-gateway.md) | open |
| PX3 | [An export policy undid graceful shutdown, and a floating route's low preference](bug-export-policy-undoes-graceful-shutdown.md) | fixed |
| PX4 | [A working static route is withdrawn when its router's BFD changes its source address](bug-bfd-is-matched-by-source.md) | fixed |
| PX5 | [Under Linux's custom multipath hash, flows stayed on a dead next hop](bug-custom-multipath-hash.md) | fixed |
| PX6 | [With a BFD multiplier of 1, a router's shorter interval resets the session](bug-bfd-is-late-after-a-shorter-interval.md) | fixed |
| PX7 | [A border drops the fragments of another site or of a reflector, and never gets its table](bug-fragments-to-a-border.md) | fixed |
| PX9 | [BFD changes its timers with no Poll Sequence, if the Final of its handshake comes late](bug-final-of-an-earlier-poll.md) | fixed |
| PX10 | [With a hold time of 3 s, KEEPALIVEs go out more often than once a second](bug-keepalives-faster-than-one-a-second.md) | fixed |
| R1 | [One peer that kept flapping stopped all of a sandbox's updates, withdrawals and flushes](bug-update-storm.md) | fixed |
| R2 | [A dead reflector's stale routes outvoted the living one, and kept a dead route for 240 s](bug-dead-reflector.md) | fixed |
| R4 | [A customer at 42% of its memory limit lost a session when a router connected](bug-feed-index-charged-to-customer.md) | fixed |
| R5 | [Limits closed the wrong session, and left the culprit up](bug-limit-blames-wrong-session.md) | fixed |
| R6, M8 | [A router that kept asking for a refresh, or read slowly, kept the old export policy for ever](bug-repeated-refresh.md) | fixed |
| R7, F7 | [Next hops were not judged again when a circuit's subnets changed](bug-renumbered-circuit.md) | fixed |
| R8 | [A reflector that restarted late was sent End-of-RIB before any route](bug-early-end-of-rib.md) | fixed |
| R10 | [One absent neighbour made a second crash drop live routes](bug-absent-neighbour-dates-crash.md) | fixed |
| R11 | [A full host closed an old session that had never been quiet for 5 s](bug-old-session-on-full-host.md) | fixed |
| R20 | [The router on a circuit that was removed was not told, and kept the routes for 105 s](bug-removed-circuit-says-nothing.md) | fixed |
| R21 | [A family whose only address on the circuit was link-local was silently left out of the session](bug-link-local-family-left-out.md) | fixed |
| R22 | [A neighbour that had broken a `max_prefix` with no retry came back with its config unchanged](bug-no-retry-is-retried.md) | fixed |
| R25 | [A circuit that was removed within a second of another had only the rest of that second for its Cease](bug-second-removed-circuit.md) | fixed |
| R26 | [Brief faults that recur keep a dead router's routes for ever](bug-brief-faults-keep-a-dead-router.md) | fixed |
| R27 | [With GoBGP as reflector, a customer that leaves a VPN stays in its former partner's table](bug-gobgp-keeps-a-route-that-lost-its-target.md) | fixed |
| R28 | [A partition from BIRD reflectors stops forwarding between sandboxes](bug-partition-from-bird-stops-forwarding.md) | fixed |
| R29 | [A BIRD or GoBGP reflector that restarts while one sandbox is absent blacks out every VPN](bug-restarted-reflector-waits-too-long.md) | fixed |
| R31 | [GoBGP sends every VPN's withdrawals to every sandbox](bug-gobgp-floods-withdrawals.md) | open |
| R32 | [After a one-way partition from a BIRD reflector, or a pause of it, live routes were withdrawn for a second](bug-notification-costs-routes-at-bird.md) | fixed |
| R40 | [A router with a minimum hold time refused every replacement for 80 s](bug-minimum-hold-time-refuses-a-replacement.md) | fixed |
| R41 | [Stale routes stayed after their family was taken off the neighbour, or its AS was changed](bug-stale-routes-outlive-their-config.md) | fixed |
| R42 | [A router with a minimum hold time over 15 s lacked Perch's routes while a replacement rebuilt](bug-minimum-hold-time-loses-old-routes.md) | fixed |
| R43 | [After an earlier crash, a partition of over 30 s from every reflector withdrew live VPN routes for seconds as it healed](bug-short-offer-outlasts-its-recovery.md) | fixed |
| RC1, RV1, RV4, RV17 | [A replacement wrote the paths that it had so far over the gate's last routes](bug-replacement-overwrites-last-routes.md) | fixed |
| RC5 | [Large communities that begin with 0 vanish between a customer's offices, and nothing says so](bug-large-community.md) | fixed |
| RC6 | [Stopping a gate in an orderly way during a recovery blackholes the last routes, though killing it does not](bug-stopping-gate-drops-last-routes.md) | fixed |
| RF2 | [One border's loss can cut off branches that reach each other through a head office, for a second or two](bug-lost-border-pauses-transit.md) | fixed |
| RF3 | [Turning RPKI on withdrew valid routes, if it had been turned off after its data expired](bug-rpki-remembers-expired-data.md) | fixed |
| RT1, RT7 | [Floating routes at two PEs flapped for ever, or never gave way to the Internet](bug-floating-routes-flap-or-never-yield.md) | fixed |
| RT2 | [Routes beyond `max_prefix` are advertised, and cut another office off](bug-prefix-limit-leaks.md) | fixed |
| RT3 | [An IPv6 loopback on a link-local circuit makes the router drop every route](bug-loopback-becomes-the-next-hop.md) | fixed |
| RT4 | [A router found dead kept its traffic if the backup was at another PE](bug-silent-router-beats-a-far-backup.md) | fixed |
| RT5 | [A next hop that can send but not receive keeps its traffic](bug-deaf-next-hop-stays-alive.md) | fixed |
| RT6 | [A revision's export rules are applied to routes imported under the last one](bug-half-applied-revision.md) | fixed |
| RT8 | [A router that sends Perch's routes back is shut out by `max_prefix` when other offices grow](bug-own-routes-trip-the-prefix-limit.md) | fixed |
| RT9 | [Any walk of a table dropped the packets that it passed on between PEs](bug-walk-stops-transit.md) | fixed |
| RT10 | [`local_as` on one of an office's two lines hides an AS loop](bug-local-as-hides-a-loop.md) | fixed |
| RV2 | [If one peer of the borders is down, a second restart 90 s after the first withdraws all of the site's routes from the backbone](bug-second-restart-of-the-borders.md) | fixed |
| RV3 | [As a partition of 30 s heals, the other site withdraws tens of thousands of live routes that it had kept throughout](bug-border-is-empty-after-a-partition.md) | fixed |
| RV5 | [A replacement withdraws the live routes of a site whose hosts are rebooting, after 9 s](bug-replacement-filters-a-restarting-site.md) | fixed |
| RV7 | [During a recovery, packets over a circuit's MTU get "net unreachable", and `perch trace` denies routes that forward](bug-large-packets-have-no-last-routes.md) | fixed |
| RV8 | [A router keeps a dead route for 142 s, if its own sandbox is replaced just before the withdrawal](bug-second-office-prolongs-a-dead-route.md) | fixed |
| RV9 | [When a site with an Internet gateway loses power, other sites send part of their Internet traffic to it for 85 s](bug-dead-gateway-keeps-its-specifics.md) | fixed |
| RV10 | [A dead reflector's routes stay for 165 s if the borders restart meanwhile](bug-lost-peers-routes-get-a-second-115-s.md) | fixed |
| RV12 | [A dead reflector outvotes the withdrawals of a living one for 112 s, if that one has no graceful restart](bug-reflector-without-graceful-restart.md) | fixed |
| RV13 | [As a long cut from the reflector heals, the first site that is back withdraws the live routes of the others](bug-border-waits-for-no-late-site.md) | fixed |
| RV14 | [If border A restarts with a customer, its live routes go after 25 s, not 70](bug-restarted-borders-routes-go-at-once.md) | fixed |
| RV15 | [With no host a removed route forwards and a new station is dark](bug-config-and-stations-with-no-host.md) | fixed |
| RV16 | [One host's crash resets a session of every customer, if a border's shadow is behind](bug-borders-shadow-is-behind.md) | open |
| RW1 | [A dead route can outlast 120 s, if its sender is lost while it tells a peer that was cut off or is slow](bug-sender-lost-while-it-tells-a-peer.md) | open |
| RW2 | [A border that was replaced twice withdrew live routes, though every peer had had End-of-RIB in between](bug-told-border-is-dated-by-its-first-fault.md) | fixed |
| RW3 | [A sandbox that returned from a cut dropped live routes, if it was back first with a border that had lost their site](bug-sandbox-back-with-one-border-drops-the-others-routes.md) | fixed |
| SG4 | [A renamed tenant drops out of the terms that matched it by a pattern](bug-renamed-tenant-leaves-a-pattern.md) | fixed |
| SG5 | [Damage to a host's RPKI file can put off its expiry](bug-damaged-rpki-file-never-expires.md) | fixed |
| SG7 | [A tenant's name that came by an ASBR escaped what a policy sets on unnamed routes](bug-forged-name-gains-a-preference.md) | fixed |
| ST12 | [Two sites' borders get the same addresses, and `perch check` says that nothing collides](bug-borders-collide-between-sites.md) | fixed |
| SX5, SX6 | [A first table, or a refresh, could have another revision's tags](bug-first-table-has-old-tags.md) | fixed |
| SX7 | [A reflector that was drained by any preference but 0 sent packets to the standby site](bug-one-reflectors-change-hides-the-other.md) | fixed |
| T1 | [A route of a crashed sandbox could live for 225 s if the last reflector died while it held that route as stale](bug-last-reflector.md) | fixed |
| T2 | [After a resumption and then an overdue restart, every new session was reset at once](bug-sessions-reset-after-overdue-restart.md) | fixed |
| T10 | [With an absent neighbour, a second crash that left no copy had the peers drop live routes until they were sent again](bug-absent-neighbour-and-no-copy.md) | fixed |
| T11 | [A sandbox that had never heard a PE of another site did not find out that it was dead](bug-pe-never-heard.md) | fixed |
| T14 | [With no copy left, not even a reserve, packets are dropped while the replacement rebuilds](bug-no-reserve-drops-packets.md) | fixed |
| T16 | [With owner and shadow lost together, nothing forwards until the leader has named a replacement](bug-gap-before-the-replacement.md) | fixed |
| TP2 | [A recovery from a backup that is older than a pair of borders withdraws its customers' routes](bug-recovery-deletes-a-pair-under-its-customers.md) | open |
| U11 | [BFD could fall before a link that lost most of its packets was given up](bug-heavy-loss-outruns-bfd.md) | fixed |
| V6 | [A stalled BMP collector reset a customer's BGP session](bug-collector-charged-to-customer.md) | fixed |
| V25 | [Packets were not sent on to another PE during the first flush after a config](bug-first-flush-stops-transit.md) | fixed |
| VA5 | [A gateway on 0.2.0 whose policy removes all communities announces 192.0.0.8/32 to its upstream](bug-earlier-gateway-announces-the-dummy-route.md) | fixed |
| VB1 | [Two applies in quick succession can briefly send routes that each revision forbids](bug-two-revisions-leak-routes.md) | fixed |
| VB2 | [A silent router's route flaps if a neighbour with `allowas_in` echoes it at another PE](bug-echo-of-a-silent-route-flaps.md) | fixed |
| VB2b | [A silent router's route flaps if a neighbour with `allowas_in` echoes it at the same PE](bug-echo-beats-a-silent-router-at-its-own-pe.md) | fixed |
| VE4 | [A silent router's route is withdrawn for a moment if a neighbour with `allowas_in` has echoed it at another PE](bug-old-echo-beats-a-silent-route.md) | fixed |
| W2 | [FRR 8.4, on the config that we print, never sent a sandbox a backup route that had come back](bug-frr-suppresses-a-route.md) | fixed |
| W3 | [A route from before a crash could live for 195 s if the last reflector died while the replacement was recovering](bug-last-reflector-in-a-recovery.md) | fixed |
| W5 | [If the backbone drops probes, a living sandbox is taken for dead for 112 s](bug-core-that-drops-probes.md) | fixed |
| WI2 | [A node could read an unhurried datagram and a hurried one in the wrong order](bug-fabric-port-reorders-its-two-sockets.md) | fixed |
| XC1 | [In a recovery, a neighbour that was never up kept another router's LAN from its backup](bug-idle-neighbour-freezes-routes.md) | fixed |
| XC2 | [In a recovery, a slow router's unused path held packets to a PE that had withdrawn the prefix](bug-slow-backup-freezes-a-backbone-route.md) | fixed |
| XC3 | [A station whose MAC changed while the hosts were down stayed dark for up to 12 s more](bug-replacement-inherits-a-stale-mac.md) | fixed |
| XC4 | [After the loss of both hosts, a BGP route by a dead third party takes the traffic from its backup for 4 s](bug-dead-bgp-next-hop-returns.md) | fixed |
| XC5 | [In a recovery, disabling one neighbour ends the IPv6 last routes of another router on its circuit](bug-disabling-a-neighbour-ends-anothers-ipv6.md) | fixed |
| XC6 | [In a recovery, a floating discard route beat a live BGP route](bug-floating-last-route-beats-a-live-one.md) | fixed |
| XC7 | [Halfway through an upgrade, a replacement wrote a floating route over a last route](bug-floating-route-reaches-an-earlier-gate.md) | fixed |
| XD1 | [A route that one border changed and then lost was gone for two minutes, though the other had it](bug-healthy-borders-routes-stay-hidden.md) | fixed |
| XD2 | [A border that had missed one brief route was not enough when the other lost its reflector](bug-faster-border-is-taken-to-lag.md) | fixed |
| XD3 | [The slower border sent packets back to a PE that a route had left](bug-route-goes-back-to-its-old-pe.md) | fixed |
| XD4 | [A route that was held back when its sandbox moved to the last release never arrived](bug-way-back-keeps-a-route-filtered.md) | fixed |
| XD5 | [A lost hub's dead routes stayed for up to a minute](bug-hubs-dead-routes-go-slowly.md) | fixed |
| XD6 | [A route went back if a border lagged by over 10 s](bug-route-goes-back-after-a-long-lag.md) | fixed |
| XD6b | [A route can go back once if one border lags and the other fails](bug-route-goes-back-when-the-faster-border-is-lost.md) | open |
| XD6c | [If one reflector alone moved a route to a PE that then died, packets went there for up to 110 s](bug-withdrawn-copy-outlives-its-pe.md) | fixed |
| XD7 | [The loss of a hub with a target for each spoke takes a border's host long steps](bug-lost-hub-takes-long-steps.md) | fixed |
| XE2 | [A DHCP reply that left by a data centre's backup exit was dropped](bug-dhcp-reply-by-the-backup-exit.md) | fixed |
| XF2 | [Draining one border's reflector sent a customer's packets to its standby site](bug-drained-reflector-picks-the-standby.md) | fixed |
| YA1 | [A shadow of the last release refuses border B while a client has been lost for 25 s](bug-older-shadow-refuses-confined-routes.md) | fixed |
| YA2 | [A customer with the RD of another vendor's PE hid that PE's route from another tenant](bug-shared-rd-hides-another-pes-route.md) | fixed |
| YA3 | [With a low budget, a border held back a customer's routes minutes after it had recovered](bug-border-paces-for-ever.md) | fixed |
| YA4 | [A dead site's routes stayed for 77 s though BFD to it had failed](bug-dead-site-draws-traffic-despite-bfd.md) | fixed |
| YC1 | [A drain of the only gateway with IPv6 ended IPv6 for a customer with a default route of its own](bug-drain-ends-the-only-ipv6.md) | fixed |
| YC2 | [A policy that accepts `unverified` by name filtered every route on a site without caches](bug-policy-that-accepts-unverified.md) | fixed |
| YC3 | [Long packets from a drained gateway got no too-big message if the customer had a default route of its own](bug-no-too-big-by-a-drained-gateway.md) | fixed |
| YC4 | [A gateway whose import policy removes all communities announced 192.0.0.8/32 upstream](bug-dummy-route-reaches-the-upstream.md) | fixed |
| YD2 | [A customer with the RD of another vendor's PE hid that PE's route from another tenant, if its own was the better](bug-customer-first-hides-another-pe.md) | fixed |
| YF1 | [Disabling a circuit deprecated its hosts' IPv6 addresses, though a second router served the LAN](bug-other-routers-subnet-is-taken-back.md) | fixed |
| YF2 | [After `bfd` is taken off a neighbour but not off its router, an outage of 5 s still resets the session once](bug-bfd-that-is-off-resets.md) | fixed |
| YF3 | [Going back to 0.2.0 resets a session whose `bfd` was taken off the neighbour but not off its router](bug-rollback-after-bfd-is-taken-off.md) | fixed |
| Z4 | [A packet that waited for its neighbour at a stalled owner could leave twice if the gate changed meanwhile](bug-reclaimed-waiting-packet-leaves-twice.md) | fixed |
| Z23 | [A flood in transit took its sender's sessions with it, on a circuit of over four addresses](bug-transit-flood-and-many-addresses.md) | fixed |
| Z30 | [Replies that had been overtaken lost a sound path for seconds](bug-overtaken-replies-lose-a-path.md) | fixed |
| Z31 | [A stand-in sent no ICMP errors](bug-stand-in-sends-no-errors.md) | fixed |
| Z37 | [A router that was removed together with its switch was not told](bug-removed-switch-says-nothing.md) | fixed |
| Z72 | [A file from before the site was deleted brought it back](bug-stale-file-brings-the-site-back.md) | fixed |
| ZA3 | [A customer in a joined site with the RD of another vendor's PE hides that PE's route from another tenant](bug-other-sites-customer-hides-another-pe.md) | open |

### The status, a counter or a command's answer is wrong

| ids | bug | state |
| --- | --- | --- |
| A12 | [`perch` gave up after one try if it had itself been stopped meanwhile](bug-cli-gives-up-after-its-own-stall.md) | fixed |
| A36 | [`--check` passed what a trial would refuse, so an apply to several sites stopped half way](bug-check-passes-during-a-trial.md) | fixed |
| A37 | [With a fleet file, the commands that `perch` advised for one site failed as printed](bug-advice-lacks-its-site.md) | fixed |
| A38 | [`perch delete` said that a running controller or customer did not exist](bug-running-things-said-not-to-exist.md) | fixed |
| A45 | [A drain of an I/O node was called safe although the standby that replaced it was dead](bug-new-standby-dies-in-a-drain.md) | fixed |
| A46 | [Customers whose nodes all lost power during a move were shown as serving](bug-serving-in-a-dead-handover.md) | fixed |
| A49 | [`perch replace-controller` asked one site whether another's controller was down](bug-replacement-asks-another-site.md) | fixed |
| A74 | [A rollback that was stored already was called in effect at once](bug-repeated-rollback-does-not-wait.md) | fixed |
| AP1 | [A leader of the last release called the repeat of a stored change invalid](bug-repeat-under-the-last-release.md) | fixed |
| AP6 | [A site that never had a customer told its fleet to restore it](bug-empty-site-blocks-the-fleet.md) | fixed |
| B17 | [A leader that has just been cut off shows repairs that it never makes](bug-totals-before-the-commit.md) | fixed |
| B19 | [The status is refused for a second after the leader is lost](bug-status-refused-as-the-leader-goes.md) | fixed |
| B43 | [BMP kept the routes of an import target that had been removed](bug-bmp-keeps-a-removed-target.md) | fixed |
| B44 | [`perch show circuits` lacked the packets that a stand-in had handled](bug-stand-in-is-not-counted.md) | fixed |
| BD18 | [`perch explain` and `show routes --advertised` give the wrong targets for a gateway, and leave out a public prefix's export](bug-internet-routes-are-shown-wrongly.md) | fixed |
| BD19 | [Behind borders, another PE's route with two labels or an IPv6 next hop is listed nowhere](bug-unusable-routes-vanish-at-a-border.md) | fixed |
| BD20 | [An almost empty border that has every route is said to have dropped some, with advice to raise its memory](bug-border-is-said-to-lack-routes.md) | fixed |
| CN4 | [`perch diff` showed BFD going off as it showed a return to its defaults](bug-diff-hides-bfd-going-off.md) | fixed |
| CN5 | [A peer's counters fell under one `discontinuity_id`](bug-peer-counters-fall-unmarked.md) | fixed |
| CN6 | [A circuit that took over another's name was billed twice](bug-renamed-circuit-is-billed-twice.md) | fixed |
| CN7 | [A BMP collector kept the routes of a subnet that was removed](bug-collector-keeps-dropped-routes.md) | fixed |
| CT11 | [For a narrow path, `perch trace` shows the configured MTU, and the status advises a tagged circuit the `mtu` that it already has](bug-narrow-path-is-told-wrongly.md) | fixed |
| CT14 | [`perch ping` says that a live host across the VPN does not answer, if a circuit is numbered from 169.254.0.0/16](bug-ping-from-a-link-local-address.md) | fixed |
| D11 | [The event of a move often lacked its pause](bug-move-without-its-pause.md) | fixed |
| DR3 | [Disabled circuits are still probed, and the status calls them faults](bug-disabled-circuits-at-the-leader.md) | fixed |
| DU8 | [No alert fired when hosts lost their RPKI caches or data](bug-no-alert-for-rpki.md) | fixed |
| F12d | [An edit of a backup outlasts a rollback to before the restore](bug-edited-backup-and-rollback.md) | fixed |
| F31 | [The site was healthy while a switch had never answered, or had not followed a move](bug-healthy-with-a-useless-switch.md) | fixed |
| F33 | [A circuit's byte counter fell when a host crashed](bug-counters-go-backwards.md) | fixed |
| F34 | [Builds that could not work together looked alike, and the site looked healthy](bug-builds-identify-alike.md) | fixed |
| F35b | [A peer's last error had no time and outlived its cause, and its BFD had no state](bug-stale-last-error.md) | fixed |
| F36 | [A site was called healthy with no host, or with none of its customers protected](bug-healthy-with-nobody-protected.md) | fixed |
| F37 | [Nodes without a rack were taken to fail apart, and nothing said so](bug-no-rack-is-taken-for-its-own.md) | fixed |
| G371 | [An I/O node was called safe to switch off while a switch still sent a customer's packets to it](bug-drained-while-a-switch-still-sends-there.md) | fixed |
| G394 | [The status says healthy while the borders drop routes for lack of memory](bug-full-border-is-called-healthy.md) | fixed |
| G433 | [A circuit named core shared its series with the backbone](bug-circuit-named-core.md) | fixed |
| G452 | [A switch that lost probes for every I/O node left its customers unprotected](bug-shared-loss-unprotects-everybody.md) | fixed |
| G550 | [A session that border B restarts by itself is shown as timed out](bug-renewed-session-is-blamed-on-the-path.md) | fixed |
| G616 | [A customer whose owner is cut off from its gate is shown with all its sessions established](bug-down-customer-shows-its-sessions.md) | fixed |
| G623 | [A controller could crash as it stopped](bug-store-frees-its-alarm-too-soon.md) | fixed |
| GD20 | [`perch trace` said that a packet from the Internet is forwarded to a private address](bug-trace-from-the-internet.md) | fixed |
| GD22 | [`perch apply -m "neues Büro"` was refused as too long](bug-comment-beyond-ascii.md) | fixed |
| GK1 | [A customer whose table had left the kernel was forwarded far more slowly, and the status said `healthy`](bug-table-beyond-the-kernel-goes-unseen.md) | fixed |
| GK3 | [A deleted customer leaves the scrape early if its gate and the leader both restart](bug-patch-forgets-a-deleted-customers-counts.md) | fixed |
| GK4 | [Counters start from zero if gate and leader are lost when the standby has not heard the gate for a second](bug-unheard-gate-and-leader-lose-the-counts.md) | open |
| GT7, PB7 | [After its uplink device is made again, an I/O node forwards on its one thread, while `perch nodes` says `tc` and the site is healthy](bug-uplink-made-again.md) | fixed |
| GT9 | [A customer whose gate and owner are cut off from the controllers forwards and routes, but is shown as `down`, and so is the site](bug-served-customer-is-called-down.md) | fixed |
| H5 | [`perch trace` says "forwarded" of a packet that is too big for the gate's path](bug-trace-ignores-path-mtu.md) | fixed |
| H6 | [One customer's route target makes `perch reflector-config` refuse the whole site](bug-one-target-refuses-reflector-config.md) | fixed |
| H8b | [A switch's brief loss for every node was held against one](bug-brief-loss-is-held-against-one-node.md) | fixed |
| H22 | [A sound link to a restarted I/O node was called lossy for good](bug-gone-counts-as-loss.md) | fixed |
| H23 | [A path whose routers were all far away was never `up`](bug-far-routers.md) | fixed |
| K6, N4 | [A drain moved customers onto a narrow or untested path, and said "safe to switch off"](bug-drain-onto-narrow-path.md) | fixed |
| K12 | [The status hides that one rack's loss would leave customers down](bug-shared-rack-hidden.md) | fixed |
| K16, N13, Q13 | [A shadow that its owner cannot reach is called in step for 2 s, and then kept for a minute](bug-shadow-cut-off-from-owner.md) | fixed |
| K17, N11, Q14 | [The site is "healthy" with every session to the backbone down](bug-healthy-without-sessions.md) | fixed |
| K18 | [An election turned a drain's lost sessions into "safe to switch off"](bug-election-forgets-lost-sessions.md) | fixed |
| KN5 | [A gate's crash loses the bytes that were counted since the last scrape](bug-gates-crash-loses-billed-bytes.md) | fixed |
| KN7 | [After a leader's crash, events that a client has read are gone, and their numbers are used again](bug-event-numbers-are-given-out-again.md) | fixed |
| KN26 | [A site was `healthy` while a switch flooded to no I/O node at all](bug-empty-flood-list-is-healthy.md) | fixed |
| KN31 | [The audit log records a clear as done, though it never happened](bug-audit-log-has-a-clear-that-never-was.md) | fixed |
| L3 | [The bound on a config's cost refused a hub with 500 sessions, and other config that the documents allow](bug-large-config-refused.md) | fixed |
| ME1, ME1b | [A replaced gate stayed in its term if its owner had ended, and was a standby without a table](bug-replaced-gate-stays-in-its-term.md) | fixed |
| N5 | [A shadow that has been dead for minutes is called in step, and is never replaced](bug-dead-shadow-called-in-step.md) | fixed |
| N7 | [`perch patch` refilled a host that somebody had just been told was safe to switch off](bug-patch-undrains.md) | fixed |
| N9, Q8 | [A drain took every customer's last standby, and said "safe to switch off"](bug-drain-takes-last-standby.md) | fixed |
| N10 | [A shadow in a solo on its owner's own machine counted as protection](bug-shadow-on-owners-machine.md) | fixed |
| N17 | [Three alerts could not fire for their faults](bug-alerts-that-cannot-fire.md) | fixed |
| O3 | [A shadow that is far behind is called in step](bug-lagging-shadow-called-in-step.md) | fixed |
| O7 | [A cut between a gate and its standby was invisible, and a lost uplink was then an outage](bug-gate-cut-from-standby.md) | fixed |
| O10 | [For 825 ms after a failover a protected customer's shadow could not be promoted](bug-unprotected-after-failover.md) | fixed |
| OP5 | [`perch incidents` says that no customer has felt a fault, while customers are down and wait for a fence](bug-incidents-lack-waiting-customers.md) | fixed |
| OP6 | [No alert fires when both borders have lost all their sessions to the backbone](bug-no-alert-for-border-peers.md) | fixed |
| OP8 | [A patch's report left resets out, or blamed the wrong party](bug-closing-report.md) | fixed |
| OP9 | [`perch trace` says "policer: pass" and "forwarded" while the policer drops over 99% of such packets](bug-trace-and-policer.md) | fixed |
| OP10, RC3 | [An incident in which a customer lost every session later reads "failed_over, 0 sessions lost"](bug-incidents-forget.md) | fixed |
| OP11 | [`perch incidents` calls ten seconds with no gate a failover, and dates a long outage by its end](bug-incidents-misstate-outages.md) | fixed |
| OP12, RC4 | [`perch events --follow` drops events without a word if its reader pauses during a drain](bug-follow-drops-events.md) | fixed |
| OP13 | [A node that was "safe to switch off" has a `blocked` drain once it is off, and the status advises `perch undrain`](bug-drained-and-switched-off.md) | fixed |
| OP15 | [`perch incidents` fails during an election, and calls the site unreachable](bug-incidents-in-an-election.md) | fixed |
| OW1 | [A patch's worst interruption lacks the moves of gates, and handovers that were called off](bug-worst-interruption-lacks-gates-moves.md) | open |
| OW7, OW8 | [A patch's report left out skipped nodes, handovers and moves](bug-patch-report-says-too-little.md) | fixed |
| P1 | [A drain is "done" though it has moved a customer to where its standby cannot reach it](bug-drain-strands-standby.md) | fixed |
| P2 | [A shadow that answers just in time is called protection, though a change of gate would wait for it too long](bug-distant-shadow-called-protection.md) | fixed |
| P3 | [With one undrained I/O node, customers were called protected though that node's loss would reset them](bug-lone-gate-called-protection.md) | fixed |
| P5 | [An I/O node is called drained though its customers' new gate has lost a switch that it reaches](bug-drained-though-new-gate-lost-a-switch.md) | fixed |
| P6 | [An election made a site "healthy" whose routers had not returned after a start from config](bug-election-forgets-fallen-routers.md) | fixed |
| P9 | [A drain that BFD allowed no handover did not say so within two minutes](bug-bfd-blocks-a-drain-unsaid.md) | fixed |
| P14 | [The drain of a move's target did not name BFD as what blocked it](bug-bfd-blocks-a-targets-drain.md) | fixed |
| PC2 | [Lowering `core.mtu` left the BMP collector without routes for seconds](bug-lower-core-mtu-empties-the-collector.md) | fixed |
| PC3 | [`perch events --follow` passes over a session that ends just after the leader has died](bug-follower-misses-a-session-after-a-leaders-death.md) | fixed |
| PE5 | [In a fleet, `perch patch --skip host-1` left out the healthy host-1 of every other site too](bug-skip-leaves-out-every-sites-node.md) | fixed |
| PF1 | [Resets that come of a stall of all hosts are put down to the path](bug-stall-is-blamed-on-the-path.md) | fixed |
| PF2 | [Just after a recovery's restore, running customers were listed as `starting` at epoch 0](bug-restore-shows-customers-as-starting.md) | fixed |
| PF3 | [`perch apply --wait` said "in effect" while the UPDATE still waited at the owner](bug-in-effect-before-it-is-sent.md) | fixed |
| PT3 | [If gate and owner stall and only the owner returns, the outage is recorded as a short failover](bug-outage-is-recorded-as-a-short-failover.md) | fixed |
| PX1e | [The status does not name a core gateway that sessions and flows have gone around](bug-status-names-no-half-dead-gateway.md) | fixed |
| PX2b | [A site was `healthy` while its sessions were reset every 9 s](bug-flapping-session-is-healthy.md) | fixed |
| PX8 | [`perch nodes` said `tc` while an earlier filter sent every packet to the socket](bug-earlier-tc-filter.md) | fixed |
| PX8b | [An earlier tc filter that takes only some packets away from the fast path went unseen](bug-filter-takes-some-switches-from-the-kernel.md) | fixed |
| Q12, N16b | [A deleted customer goes on forwarding, and neither `--wait` nor the status says so](bug-deletion-not-in-effect.md) | fixed |
| R9 | [A revision was reported in effect before its withdrawals had been sent](bug-in-effect-before-withdrawals.md) | fixed |
| R23 | [In a recovery a change was called in effect while the peers kept the old routes for 72 s more](bug-in-effect-in-a-recovery.md) | fixed |
| RC2 | [Two minutes after a crash, `perch incidents` shows a second incident and an outage of 120 s that never happened](bug-incidents.md) | fixed |
| RC7 | [A gate that loses its path to a switch and hands over is said to have "fallen silent"](bug-cause-of-a-failover.md) | fixed |
| RC10 | [A cut-off leader told of revisions and repairs that were never stored](bug-uncommitted-events.md) | fixed |
| RF4 | [Upgrading the controller shrank the outage of a customer that had lost both hosts](bug-upgrade-shrinks-an-outage.md) | fixed |
| SG6 | [A renamed tenant is refused its own target, once a partner has left it](bug-renamed-tenant-cannot-grow.md) | fixed |
| ST5 | [A diff got HTTP 500 when `bfd` became `false` over a template](bug-diff-of-bfd-false.md) | fixed |
| ST6 | [A provisioner's token is told that a customer is `protected` by a shadow that had stopped before the request](bug-provisioner-reads-old-reports.md) | fixed |
| ST7 | [The export counted the borders as customers](bug-export-counts-borders.md) | fixed |
| ST10 | [A repeated `apply --prune --wait` said "in effect" too early](bug-repeated-prune-does-not-wait.md) | fixed |
| ST11 | [`perch events` shows nothing for the whole fleet while one site still runs 0.1.0](bug-events-in-a-mixed-fleet.md) | fixed |
| SX4 | [A gate's loss cost seconds of billed packets, and more with no leader](bug-lost-gate-loses-seconds-of-billing.md) | fixed |
| SX4b | [A customer that is deleted as its gate is lost is not billed for its last packets](bug-deleted-as-its-gate-is-lost.md) | fixed |
| SX12 | [Just after a restore, running customers were listed as `unplaced` at epoch 0](bug-restored-customers-are-unplaced.md) | fixed |
| SX13 | [A change of config lost billed packets](bug-config-change-loses-billed-packets.md) | fixed |
| T15 | [A shadow counted as protection before it had acknowledged anything, so a drain could end too soon](bug-shadow-trusted-before-first-ack.md) | fixed |
| U15 | [The advice to wait for a drain again drops `--unprotected`](bug-advice-to-wait-drops-unprotected.md) | fixed |
| U17 | [A patch said that all nodes were patched, and ran no command](bug-kept-log-skips-a-patch.md) | fixed |
| UX1 | [A site was `healthy` while another PE refused every packet](bug-refused-tunnels-are-healthy.md) | fixed |
| UX3 | [A patch that got SIGTERM left nodes drained, with `healthy` and no report](bug-stopped-patch-is-healthy.md) | fixed |
| UX10 | [A session that its router closed at once was blamed on Perch, and made an incident](bug-new-session-blamed-on-perch.md) | fixed |
| V1 | [Patching turned a dead switch into "healthy"](bug-patch-forgets-dead-switch.md) | fixed |
| V4 | [A router could hide any route from BMP](bug-route-hidden-from-bmp.md) | fixed |
| V5 | [BMP stalled for good on a narrow core, and a dead collector was "in step"](bug-bmp-stalls.md) | fixed |
| V7 | [`perch capture` said "0 missed" after missing nearly all](bug-capture-misses-uncounted.md) | fixed |
| V8 | [The count of session resets missed the worst ones](bug-resets-not-counted.md) | fixed |
| V9 | [A BMP collector kept a deleted customer's table](bug-bmp-keeps-deleted-customer.md) | fixed |
| V10 | [`perch show routes` dropped and repeated paths while the best path changed](bug-listing-drops-paths.md) | fixed |
| V11 | [`perch diff` hid that BFD was turned on or off](bug-diff-hides-bfd.md) | fixed |
| V20 | [Pages of `perch show neighbours` missed and repeated hosts that were there all along](bug-neighbours-shift-between-pages.md) | fixed |
| V22 | [The docs said that taking BFD off a neighbour resets nothing](bug-bfd-removal-resets.md) | fixed |
| VA3 | [A public prefix that is given up after a way back to 0.2.0 stays claimed](bug-claim-outlives-the-way-back.md) | fixed |
| VC2 | [A host that goes back to a slow RPKI cache raises no alert](bug-slow-cache-raises-no-alert.md) | fixed |
| VF4 | [If gate, owner and shadow stalled and only the owner returned, the outage on record was too short](bug-stall-of-three-is-recorded-as-short.md) | fixed |
| WB1 | [The page says that a host which runs only a border "holds nothing"](bug-borders-host-holds-nothing.md) | fixed |
| WB2 | [On the page, a drain that lost sessions is as green as one that is safe](bug-drain-that-lost-sessions-is-green.md) | fixed |
| WB3 | [The page says "Refused" of an undrain that was done](bug-undrain-is-called-refused.md) | fixed |
| WB4 | [The page says "No route matches" when the matches are on the next page](bug-no-route-matches-on-an-empty-page.md) | fixed |
| WB5 | [Incidents leave out customers that lost their shadow](bug-incidents-lack-lost-shadows.md) | fixed |
| WB6 | [A clear's message loses its accents, and the page does not say why a circuit was disabled](bug-users-text-is-damaged-or-hidden.md) | fixed |
| WB7 | [A malformed address freezes the page as "healthy, live"](bug-malformed-address-freezes-the-page.md) | fixed |
| WB8 | [The page says "no controller answers" while some do, and "Outcome unknown" of a dry run](bug-page-blames-the-controllers.md) | fixed |
| WB9 | [The page's searches miss what is there, and its routes' selector can name the wrong view](bug-page-searches-mislead.md) | fixed |
| WX1, WX2 | [The page drew a false spike, and misdated faults](bug-page-draws-false-figures.md) | fixed |
| Z27 | [A customer was shown as protected for up to 0.9 s after its owner had gone on alone](bug-protection-is-lost-before-the-leader-hears.md) | fixed |
| Z32 | [A state that took over 3 s to read could not be read at all](bug-read-that-outlasts-its-call.md) | fixed |
| Z34 | [An I/O node that is missing from a switch's flood list passed the test of paths](bug-node-missing-from-a-flood-list.md) | fixed |
| Z46 | [A drain was done the moment that the lost standby restarted](bug-drain-done-as-standby-returns.md) | fixed |
| Z50 | [A site whose core gateways were all dead was called healthy](bug-healthy-without-gateways.md) | fixed |
| Z51 | [Owner and shadow on two hosts of one machine were called protected](bug-both-copies-on-one-machine.md) | fixed |
| Z52 | [A drain of a host was called safe although the host that replaced it was dead](bug-drain-done-without-the-new-shadow.md) | fixed |
| Z53 | [A site whose host had closed a session for want of memory was called healthy](bug-healthy-with-a-table-that-does-not-fit.md) | fixed |
| Z58 | [Just after an election, `perch replace-controller` took a running controller for down](bug-running-controller-replaced-after-election.md) | fixed |
| Z60 | [A drain that leaves hosts on only one machine is called safe](bug-drain-puts-both-copies-on-one-machine.md) | fixed |
| Z61 | [Held-back customers that were down waited for a fence that the status did not advise](bug-hold-waits-for-an-unadvised-fence.md) | fixed |
| Z70 | [After an election in a site with no standbys, a drain was called safe although its successor was dead](bug-drain-forgets-shadows-at-an-election.md) | fixed |
| Z73 | [The drain of a silent node stayed `draining` for ever, and never said why](bug-drain-of-a-silent-node-never-says-why.md) | fixed |
| Z74 | [The drain of a silent host that ran a quarantined customer did not say why it waited](bug-drain-of-a-silent-solo-host.md) | fixed |
| Z90 | [A drain that should have been blocked was called safe after a restart, an election or an easier drain](bug-drain-keeps-an-easier-verdict.md) | fixed |
| Z91 | [The dry run of a drain that was blocked said that the host could be drained](bug-dry-run-forgets-those-who-left.md) | fixed |
| Z92 | [Just after an undrain, a dry run could refuse a drain that would finish](bug-dry-run-refuses-after-an-undrain.md) | fixed |
| ZD1 | [After a partition in which a customer lost no packet, `perch incidents` says that it was down](bug-partition-is-recorded-as-an-outage.md) | fixed |
| ZD2 | [The last release's `perch status` exits 0 while an upgraded site has lost all its hosts and I/O nodes](bug-dead-site-passes-monitors.md) | fixed |
| ZD3 | [An upgrade wipes the incident of a dead switch](bug-upgrade-forgets-an-incident.md) | fixed |
| ZD4 | [The incident of a power cut is dated by its end if a shadow's host boots first](bug-power-cut-is-dated-by-its-end.md) | fixed |
| ZD5 | [An outage that ends while no controller leads is recorded as lasting until one does](bug-time-without-a-leader-counts-as-outage.md) | fixed |
| ZD6 | [A billing counter falls unmarked when a stalled gate takes over from a successor that died with the owner](bug-counter-falls-with-no-mark.md) | fixed |
| ZD7 | [An outage in which gate and owner both fell silent and both came back was recorded only as lost protection](bug-common-stall-leaves-no-incident.md) | fixed |
| ZD7b | [If a gate is cut off while its owner stalls, and both come back, no outage is on record](bug-unheard-gate-leaves-no-outage.md) | fixed |
| ZF4 | [A circuit that a file shuts down is shown with the reason of an earlier `perch disable` that was undone](bug-old-reason-of-a-circuit.md) | fixed |

### A drain or patch does not finish, or disturbs a customer

| ids | bug | state |
| --- | --- | --- |
| A41 | [An undrain by hand put customers on a host that a patch was about to restart](bug-undrain-beside-a-patch.md) | fixed |
| A42 | [A patch that was started again left drained what the last one had drained](bug-patch-started-again-leaves-drains.md) | fixed |
| A47 | [After a gate was moved by hand, a later drain left gate and owner in one rack for ever](bug-chosen-gate-stays-for-ever.md) | fixed |
| A52 | [A patch that was finished with `--skip` kept its claim for good](bug-finished-patch-keeps-claim.md) | fixed |
| A58 | [A resumed patch skipped a controller that was about to restart, and took the next](bug-skipped-controller-yet-to-restart.md) | fixed |
| B10 | [`perch patch` stopped with nothing wrong, because the I/O node before had not yet tested its paths](bug-patch-gives-up-at-once.md) | fixed |
| B12 | [A planned move took a customer onto a lossy link once the node at its end had restarted](bug-restart-forgets-lossy-link.md) | fixed |
| C11 | [A patch stopped at a host that was alone on one of two machines](bug-patch-rehearses-a-plain-drain.md) | fixed |
| C12 | [A resumed patch did not wait for the restart that an earlier command had asked for](bug-resumed-patch-forgets-a-due-restart.md) | fixed |
| C13 | [A resumed patch did not wait for the restart of a host, an I/O node or a stalled controller](bug-resumed-patch-misses-a-due-restart.md) | fixed |
| DL3c | [In a joined site, a lost customer stops the patch back to 0.2.1 for two minutes](bug-lost-customer-holds-up-the-way-back.md) | fixed |
| G386 | [A gate that had just been moved to gave the customer straight back](bug-new-gate-hands-straight-back.md) | fixed |
| G411 | [A busy customer lost packets for seconds after its gate had moved](bug-busy-customer-stays-in-user-space.md) | fixed |
| G551 | [A patch stops if a customer is deleted meanwhile](bug-deleted-customer-stops-a-patch.md) | fixed |
| G615 | [A drain stayed blocked for seconds after a narrow path had been mended](bug-audit-convicts-a-drain-after-a-narrow-path.md) | fixed |
| G619 | [A border whose copy took over 20 s was copied again for ever, so its host could not be drained](bug-slow-copy-of-a-border-never-ends.md) | fixed |
| G621 | [A customer that keeps its owner busy can hold up the drain of that host](bug-endless-work-holds-up-a-drain.md) | fixed |
| G621b | [A busy border's move to a host that is very short of CPU does not end](bug-segments-outrun-a-slow-target.md) | fixed |
| G622 | [Behind a switch that floods unicast, a gate's third move in quick succession could duplicate a packet](bug-quick-moves-duplicate-flooded-frames.md) | fixed |
| I1 | [A move could give a customer an owner that could not reach its shadow](bug-new-owner-cut-from-shadow.md) | fixed |
| I4 | [Packets that waited for a neighbour's answer were lost in a move](bug-move-loses-waiting-packets.md) | fixed |
| K9, M14 | [One customer's churn, or a source that slows, held up a drain for ever](bug-churn-holds-up-drain.md) | fixed |
| K13 | [One flooded frame makes a later move of the gate reset BFD](bug-flooded-frame-resets-bfd.md) | fixed |
| KN16 | [An I/O node was "safe to switch off" while a switch whose stations do not answer still pointed at it](bug-drained-while-a-quiet-switch-points-there.md) | fixed |
| KN33 | [After an election, a drain's dry run misses a shortage at the day's peak](bug-new-leader-forgets-the-peak.md) | fixed |
| L5, M20 | [A drain was blocked for room that did not exist, and only drains made room](bug-drain-blocked-for-room.md) | fixed |
| LD6 | [A live upgrade resets sessions, and its drains do not finish, in a site of the brief's size](bug-upgrade-stalls-a-borders-hosts.md) | fixed |
| LK3 | [A host behind a narrow switch port lost its customers' shadows for good, and its drain never ended](bug-narrow-port-stops-copies.md) | fixed |
| LK6 | [A drain moved a customer to an I/O node that had already found its own path lossy](bug-drain-onto-a-path-known-as-lossy.md) | fixed |
| LS1 | [A gate's move is begun again and again while its table loads](bug-slow-table-restarts-a-gates-move.md) | fixed |
| M6 | [One customer could hold up its gate's drain for ever, though other customers showed the paths to be sound](bug-probe-answers-block-drain.md) | fixed |
| M15 | [Releases that behave differently made shadows useless, and a drain did not say so](bug-releases-that-differ.md) | fixed |
| M18 | [A patch's claim lapsed while its command could still restart a node](bug-late-patch-command.md) | fixed |
| N6 | [Drains and new shadows tried the same unreachable nodes for ever](bug-unreachable-targets-retried.md) | fixed |
| N14 | [A `preferred_host` that could not be had kept a customer on a full host, or was tried for ever](bug-preferred-host-traps-customer.md) | fixed |
| N18 | [Customers that waited for a fence kept others from a shadow](bug-waiting-customers-hold-lanes.md) | fixed |
| O8, F6 | [A retried move lost up to 350 ms of a policed customer's packets](bug-retried-move-and-policers.md) | fixed |
| O9, K14 | [A retried move reset BFD](bug-retried-move-resets-bfd.md) | fixed |
| O14 | [A partition inside a handover stops a customer whose old nodes and peers are together](bug-partition-inside-handover.md) | limit |
| O15 | [An owner's crash just after a gate's move reset every session](bug-crash-after-gate-move.md) | fixed |
| O17 | [An old gate duplicated a second of traffic behind a switch that floods](bug-old-gate-duplicates.md) | fixed |
| OP1 | [A patch by rack went on while the nodes that it had patched crashed](bug-patch-by-rack-tolerates-its-own-crashes.md) | fixed |
| OP3 | [A patch overlooked session resets](bug-patch-misses-resets.md) | fixed |
| OP4 | [A patch took a hub's silent router for one that chose its reset](bug-patch-reads-one-page-of-peers.md) | fixed |
| OP7 | [A resumed patch left nodes on another build than it named](bug-going-back-with-resume.md) | fixed |
| OP14 | [A new patch leaves an I/O node drained that the last one left so, until it has done every host](bug-io-node-left-drained.md) | fixed |
| OW4, OW5, OW6 | [A patch died with its terminal, and a resume minded neither its window nor another site's check](bug-patch-dies-with-its-terminal.md) | fixed |
| PC1 | [A drain could cut the borders off from their reflector, and say "safe to switch off"](bug-path-to-a-borders-reflector-is-not-watched.md) | fixed |
| PF5 | [Behind a switch that floods unicast, an I/O node's drain is sometimes blocked](bug-flooding-switch-blocks-a-drain.md) | fixed |
| PT2 | [A command that restarts `perchd` and then reboots makes a patch take two controllers down together](bug-command-restarts-twice.md) | fixed |
| Q10 | [A gate's move blackholed a circuit whose switch had missed the announcements](bug-switch-misses-new-gate.md) | fixed |
| R3 | [A drain reset the sessions of customers that were near their memory limit](bug-copy-charged-to-customer.md) | fixed |
| SX14 | [A gate's planned move reordered packets as the kernel took over](bug-kernel-overtakes-user-space.md) | fixed |
| T13 | [A switch that begins to flood just after a gate's move has frames pass twice](bug-flooding-begins-after-move.md) | limit |
| TP7 | [A change of pair that waits for a border's memory cannot be taken back](bug-move-that-waits-for-memory-stays.md) | open |
| U10 | [A switch that is probed through only one customer can hold up the drain of that customer's gate](bug-lone-customer-blocks-drain.md) | open |
| U13 | [A switch that began to flood just after a move kept the old gate relaying for ever](bug-late-flooding-prolongs-relay.md) | fixed |
| U14 | [A patch that is resumed in one site deletes the log of another](bug-resumed-patch-deletes-another-sites-log.md) | fixed |
| U16 | [`patch --resume --only io` gives up its claim while a controller's restart is due](bug-resumed-patch-leaves-out-a-controller.md) | fixed |
| U18 | [A resumed patch ran its command beside the earlier one, and two controllers went down together](bug-resume-beside-a-running-command.md) | fixed |
| VC1, VC3 | [A patch that changes no build is taken for the way back to 0.2.0, and resets sessions](bug-patch-of-a-mixed-site-is-taken-for-the-way-back.md) | fixed |
| VF3 | [A command that exits right after restarting `perchd`, with a reboot to come, makes a patch take controllers down together](bug-command-exits-right-after-a-restart.md) | fixed |
| XB2 | [A change of a neighbour's config stopped a patch](bug-config-change-stops-a-patch.md) | fixed |
| XB3 | [The last release's `perch` could not resume a newer one's patch](bug-earlier-perch-cannot-resume.md) | fixed |
| XB5 | [`perch patch --resume` emptied a file that was no log](bug-resume-empties-another-file.md) | fixed |
| ZA4 | [A drain whose only target reports light loss stands still for 15 s with no reason](bug-drain-waits-without-a-reason.md) | fixed |
| ZE3 | [One customer's flood blocks its gate's drain, though the other gate is empty](bug-one-flood-blocks-a-drain.md) | fixed |
| ZF1 | [A patch back to 0.2.0 stops half way if the borders are large](bug-way-back-with-large-borders.md) | fixed |
| ZF2 | [While any host is drained `--unprotected`, a large border on hosts of 0.2.0 gets no new shadow](bug-large-border-gets-no-shadow.md) | fixed |

### A restore, rollback or recovery does not work by itself

| ids | bug | state |
| --- | --- | --- |
| A34 | [`perch rollback` failed until a new era had its first change](bug-rollback-in-a-new-era.md) | fixed |
| A35 | [A trial could not be rolled back for 120 s after a partner had left the route target](bug-own-target-not-taken-back.md) | fixed |
| A50 | [A sole survivor could not go on if both other machines needed new addresses](bug-two-machines-at-new-addresses.md) | fixed |
| A51 | [A site that had lost its disks took another site's backup](bug-blank-site-takes-any-backup.md) | fixed |
| A57 | [A follower that ran through a sole-survivor step could overlook the new leader's pulse](bug-pulse-of-a-lost-history.md) | fixed |
| A59 | [A sole survivor counted a replaced machine toward its majority](bug-survivor-counts-a-replaced-machine.md) | fixed |
| A60 | [A controller that had missed a second replacement never asked at the new address](bug-second-replacement-is-missed.md) | fixed |
| A62 | [After a restore, customers that had been partners were held back or made anew](bug-former-partners-are-held-back.md) | fixed |
| A63 | [Running customers that exchanged route targets in lost writes stay on the lost config until an operator acts](bug-exchanged-targets-wait.md) | fixed |
| A66 | [A sole survivor never found a controller whose recorded address had passed to another](bug-recorded-address-passes-on.md) | fixed |
| A70 | [A sole survivor's disk was of no use at another address](bug-survivor-in-another-machine.md) | fixed |
| A71 | [Three of five controllers took no change after a sole survivor](bug-three-of-five-after-a-survivor.md) | fixed |
| A73 | [A disk whose member has been removed from etcd must be rebuilt by hand to be the sole survivor](bug-survivor-that-was-removed.md) | fixed |
| A75 | [A backup that held a non-transitive route target could not be restored](bug-backup-with-a-raw-target.md) | fixed |
| CR7 | [A restore that was refused suspended the site's tokens](bug-refused-restore-begins-an-era.md) | fixed |
| DU1 | [A controller waited seconds for a port that it held itself before it started etcd](bug-etcd-start-waits-for-its-own-port.md) | fixed |
| DU2 | [No running node found controllers that had all got new addresses](bug-all-controllers-at-new-addresses.md) | fixed |
| DU4 | [Replacing a controller broke a node.yaml that the operator had edited](bug-replacement-breaks-edited-files.md) | fixed |
| DU6 | [A command that was ended left a part of a file, which blocked the next](bug-interrupted-command-blocks-the-folder.md) | fixed |
| G5 | [On an etcd of one's own, a replaced controller deposed the leader without end](bug-replaced-controller-returns.md) | fixed |
| G6 | [The power hook was asked about a name that is no machine](bug-power-hook-asked-about-solo.md) | fixed |
| G8 | [When the power hook hung for some nodes, others were never asked](bug-power-hook-starves.md) | fixed |
| G10 | [Certificates expired unseen, until an election cut off every node](bug-certificates-expire-unseen.md) | fixed |
| G303 | [A shadow was promoted when all links began to lose packets alike](bug-quiet-link-looks-clean.md) | fixed |
| G601 | [A replacement controller that dies just after it has joined is expelled as revoked](bug-new-controller-is-taken-for-revoked.md) | fixed |
| G603 | [No controller could lead on a store in which 0.1.0 had left an era or a receipt](bug-new-fields-in-untagged-records.md) | fixed |
| G604 | [After an old disk has outvoted a write, the controller that holds it can go on voting with other data](bug-forked-history-looks-the-same.md) | fixed |
| GD17 | [Applies that changed nothing made `perch confirm` fail](bug-empty-applies-overtake.md) | fixed |
| IS4 | [Undoing a trial by hand revoked the tokens that it had kept](bug-undone-trial-revokes-kept-tokens.md) | fixed |
| IS5 | [A rollback does not undo a renaming if one of the tenant's customers was deleted since](bug-renaming-is-lost-with-a-deletion.md) | fixed |
| KN6 | [A restore makes an unconfirmed change final, and puts drained nodes back to work](bug-restore-forgets-trials-and-drains.md) | fixed |
| LC4 | [Just after a recovery, the rollback of a deletion could leave the customer down for 120 s](bug-rollback-waits-after-a-recovery.md) | fixed |
| N19, M17 | [A new era waited for ever for an I/O node that had come back at another address](bug-era-waits-for-ever.md) | fixed |
| OS8 | [After the upgrade, a disk from before a sole survivor put a good disk out](bug-lineage-dropped.md) | fixed |
| S11 | [After a restore, nodes that had died with the controllers could not be fenced](bug-fence-without-a-record.md) | fixed |
| S12 | [A large apply that was not confirmed was never rolled back](bug-large-trial.md) | fixed |
| S16 | [`perch replace-controller` left a `replaces` that kept a controller out](bug-replaces-key.md) | fixed |
| S17 | [`perch restore --replace` was refused by a site that had moved on](bug-restore-with-replace.md) | fixed |
| S18 | [After a restore, a host with a leftover copy could never be drained](bug-leftover-copy-after-a-restore.md) | fixed |
| SM3 | [A busy border that runs on 0.2.1 is copied again and again if copies are slow](bug-old-border-is-copied-for-ever.md) | open |
| ST9 | [With one I/O node silent, an unconfirmed prune was not rolled back](bug-rollback-waits-for-a-dead-io-node.md) | fixed |
| TL2 | [A voter with a damaged record kept a sound new controller out](bug-damaged-voter-keeps-a-learner-out.md) | fixed |
| TL4 | [A controller whose record.json was damaged did not rejoin](bug-damaged-record-file.md) | fixed |
| TL5 | [A workstation's full disk left files that blocked later commands](bug-full-disk-leaves-half-a-file.md) | fixed |
| XA1 | [Rolling back a change of tenant made a running customer anew](bug-rollback-remakes-a-customer.md) | fixed |
| XA2 | [A trial that gave an Internet target to a VPN was never rolled back](bug-trial-with-an-internet-target-never-lapses.md) | fixed |
| Y1 | [A leader whose etcd had lost writes stopped both solos of a quarantined customer](bug-lost-writes-stop-solos.md) | fixed |
| Y2 | [An era did not wait for a new I/O node, because others had been started again](bug-witness-names-too-few.md) | fixed |
| YD1 | [A controller that was paused while an old disk outvoted its write led beside the others' leader](bug-two-leaders-after-a-pause.md) | fixed |
| Z33 | [Two controllers that were revoked and renewed together could stay out for good](bug-retired-members-resume.md) | fixed |
| Z38 | [A deletion could not be undone just after a partner had left](bug-deletion-that-cannot-be-undone.md) | fixed |
| Z40 | [A controller that ran through a sole-survivor step ignored the new leader, and then deposed it](bug-follower-of-a-lost-history.md) | fixed |
| Z41 | [A sole survivor asked for the successors at addresses of earlier replacements](bug-survivor-asks-at-former-addresses.md) | fixed |
| Z71 | [A site whose sandbox addresses were not unicast was accepted, and its backups could not be restored](bug-pool-that-is-not-unicast.md) | fixed |

### Trouble on nodes that are short of CPU or memory

| ids | bug | state |
| --- | --- | --- |
| B1 | [Handing out labels to many new customers took a time that grew with the square of their number](bug-label-search.md) | fixed |
| B18 | [After a flood began, a light customer could be diverted with the flooder for a second](bug-light-sender-is-diverted.md) | fixed |
| B21 | [A light customer can lose half its packets for seconds at the gate of one that floods](bug-light-customer-loses-beside-a-flood.md) | open |
| B30 | [A customer that came to an overloaded gate could stay diverted with a stranger that floods](bug-stranger-stays-diverted.md) | fixed |
| B32 | [At an overloaded gate, a light customer whose backlog had once passed 64 kB lost most of its packets](bug-long-backlog-loses-its-turns.md) | fixed |
| B53 | [The announcements of many thousands of circuits with few switches can stall their new gate](bug-narrow-announcements-stall-the-gate.md) | fixed |
| B54 | [One new circuit had all of a customer's circuits announced, and stalled the gates](bug-new-circuit-announces-all.md) | fixed |
| BL1 | [After both borders of a full site are lost, its hosts are overloaded for two minutes](bug-both-borders-lost-overloads-the-hosts.md) | open |
| CT16 | [One host's 3,000 DHCP replies a second stall the I/O node for 750 ms at a time, and other customers fail over](bug-dhcp-replies-swamp-the-gate.md) | fixed |
| F37c | [Each host on a machine claimed all of its memory, whatever its cgroup allowed](bug-each-host-claims-the-machines-memory.md) | fixed |
| F38c | [An apply cost its customers times the recent deletions](bug-apply-scans-recent-deletions.md) | fixed |
| F38d | [I/O nodes and hosts grew with every customer that was deleted](bug-deleted-customers-are-never-freed.md) | fixed |
| G384 | [If one router stayed away after the loss of both hosts, the gate stopped forwarding at 108 s](bug-live-table-dropped-at-the-deadline.md) | fixed |
| G385 | [On a site that was short of CPU, a new customer failed over as it started](bug-owner-leaves-gate-it-has-just-met.md) | fixed |
| G410 | [On Linux 6.12 an I/O node fell back to user space, and did not say why](bug-newer-kernels-refuse-the-gate.md) | fixed |
| G413, KN88 | [A gate whose thread gets no CPU for 70 ms stops forwarding in the kernel too](bug-stalled-gate-stops-its-kernel.md) | fixed |
| G413b | [A gate that gets no CPU stops its kernel for all customers when a BFD session that the kernel cannot answer needs a failover](bug-deputy-stops-for-the-fastest-bfd.md) | open |
| G451 | [An overloaded I/O node was said to have lost its switches, and its customers overloaded the others](bug-busy-node-loses-its-switches.md) | fixed |
| G502 | [A gate whose core was full of data lost its sessions, and did not recover](bug-data-starves-a-gates-bgp.md) | fixed |
| G503 | [A gate that is too slow for its control traffic alone loses its sessions](bug-gate-too-slow-for-bgp.md) | fixed |
| G503b | [A gate that is too slow for its BGP can still lose its sessions](bug-gate-loses-sessions-despite-back-pressure.md) | fixed |
| G503c | [A gate that heartbeats and keepalives alone nearly fill loses its sessions under churn](bug-gate-too-slow-for-keepalives.md) | open |
| G513 | [A border that was short of CPU read nothing from its busiest clients for a hold time](bug-slow-border-silences-a-client.md) | fixed |
| G580 | [A slow controller has no leader for minutes, though its etcd member votes](bug-slow-handshake-leaves-no-leader.md) | fixed |
| G590 | [Hosts that are short of CPU fill their gates' cores too](bug-late-hosts-fill-their-gates.md) | fixed |
| G610 | [The gate's program took 87% of the steps that the verifier of Linux 6.12 allows](bug-gate-nearly-exhausts-the-verifier.md) | fixed |
| G613 | [On busy machines, a command gives up before controllers that have all restarted have a leader](bug-command-gives-up-on-restarted-controllers.md) | fixed |
| G617 | [A session with fast BFD is reset when the machine that a site shares with its router stalls](bug-machine-stall-resets-fast-bfd.md) | open |
| G618 | [Behind borders, a large customer whose routes changed walked its whole table again and again](bug-holds-walk-the-whole-table.md) | fixed |
| I2 | [On hosts that are very short of CPU, one crash restarts the sessions of customers that are shown as unprotected](bug-crash-on-slow-hosts.md) | fixed |
| I3 | [A starved leader that had lost its nodes' streams did not get them back](bug-starved-leader-loses-streams.md) | fixed |
| K1 | [One customer, within its own limits, took host after host past its memory](bug-growth-past-memory.md) | fixed |
| KN11 | [On starved hosts, a packet can leave by a route that was withdrawn half a minute before](bug-starved-hosts-forward-by-a-withdrawn-route.md) | open |
| KN38 | [In the kernel, one customer's flood fills a receive queue, which drops everybody's packets](bug-full-receive-queue-drops-blindly.md) | fixed |
| KN38b | [In the kernel, other customers lose packets as a flood begins, or if it is too large even to drop](bug-receive-queue-overflows-before-it-is-shared.md) | open |
| KN58a | [A gate whose time is stolen in bursts drops its busiest customer's packets](bug-stall-passes-for-a-growing-backlog.md) | fixed |
| KN60 | [One or two customers lose packets for a tenth of a second, with no fault](bug-one-customer-loses-packets-with-no-fault.md) | open |
| KN61 | [A drain gives the gates that remain more packets than they can carry](bug-planned-move-overloads-its-target.md) | fixed |
| KN68 | [A growing border takes its host past `memory_mb`](bug-border-outgrows-its-host.md) | fixed |
| KN103 | [A change was refused because the only controller was slow to shake hands](bug-slow-handshake-refuses-a-change.md) | fixed |
| KN119 | [A drain during a reflector's reboot delays packets by 0.4 s](bug-reflector-reboot-delays-packets.md) | open |
| KN121, KN59 | [A plain drain of a full site can stall, lose packets, or delay a route for over a second](bug-full-site-fails-a-drain.md) | open |
| KN124 | [A patch overloads the gates that remain, and light customers lose packets too](bug-patch-overloads-the-other-gates.md) | open |
| KN125 | [At an overloaded gate, light customers lose packets and wait 0.75 s](bug-light-customers-wait-at-overloaded-gates.md) | open |
| KN126 | [A gate that falls silent can cost its customers over 100 ms of packets](bug-silent-gate-costs-over-100-ms.md) | open |
| KN127 | [With borders and a slow leader, a patch takes over twice as long, and loses packets](bug-slow-leader-prolongs-a-patch.md) | open |
| KN128 | [A site of 40,000 sessions with BFD has not been patched whole on 32 cores](bug-large-site-does-not-start.md) | open |
| KN129 | [On 32 cores, a full site loses a third of its 2 million packets a second in standard VXLAN](bug-standard-vxlan-loses-packets-at-full-rate.md) | open |
| KN130, KN117, KN118, KN58 | [The whole fleet loses packets and sessions on 1,000 small machines, and does not start on one](bug-fleet-loses-packets-and-sessions.md) | open |
| L1, Q11, M21 | [Overloaded I/O nodes reset sessions, dropped light customers' packets and failed over, and the status could say "healthy"](bug-overloaded-io-nodes.md) | fixed |
| L2 | [A slow leader fell behind without limit](bug-slow-leader-falls-behind.md) | fixed |
| L7 | [The lab took a slow host's unread route changes for a second owner](bug-slow-hosts.md) | fixed |
| L8 | [A site that is short of CPU may keep moving customers](bug-busy-site-does-not-settle.md) | open |
| L10 | [A handover that cannot catch up takes every turn of its host](bug-failed-handover-starves-the-host.md) | fixed |
| L11 | [On a slow host, a copy that is outpaced stops its customer's routing](bug-copy-starves-routing.md) | fixed |
| L12 | [On a slow host, recovery takes two slices for each that all the other customers get](bug-recovery-crowds-out-routing.md) | fixed |
| L13 | [On a slow host, a session waits a turn for each other busy session of its customer](bug-one-session-a-slice.md) | fixed |
| L14 | [In a site that is very short of CPU, a switch that falters for both gates can move customers between them](bug-faltering-switch-moves-busy-gates.md) | open |
| LX5 | [The drain of a gate at peak overloads the other gates for seconds](bug-drain-of-a-gate-overloads-the-others.md) | open |
| MV1 | [A VPN's cost grows with the square of its members](bug-large-vpn-probes-every-pair.md) | open |
| O13 | [A slow shadow holds up routing for 25 s](bug-slow-shadow-holds-routing.md) | fixed |
| OV2 | [A gate that had been overloaded called its paths lossy or lost](bug-overloaded-gate-blames-its-paths.md) | fixed |
| PE6 | [Hosts that stalled together for 3 s were failed over as they woke](bug-waking-hosts-are-failed-over.md) | fixed |
| R44 | [Packets from the backbone for a prefix with many paths saturated a host](bug-best-own-path-for-each-packet.md) | fixed |
| SM2 | [Half-way through a new table, the leader gives its room to others](bug-plan-shrinks-in-mid-table.md) | open |
| T12 | [Memory that jumped past the limit got the next session that grew closed](bug-memory-jump-blames-next.md) | fixed |
| U12 | [A gate that was behind with its socket took its paths for lost](bug-backlog-loses-path.md) | fixed |
| V24 | [A packet from the backbone still paid for every path and next hop of its prefix](bug-packets-search-all-paths.md) | fixed |
| W4 | [During a storm, a peer that was being fed or swept was sent its backlog one prefix at a time](bug-backlog-starved-in-a-feed.md) | fixed |
| WI1 | [A gate that is a little short of time drops all of its busiest customer's packets](bug-shedding-drops-more-than-the-excess.md) | fixed |
| Z1 | [A gate that was short of CPU was taken for dead as it first met its hosts](bug-starved-gate-meets-its-hosts.md) | fixed |
| Z3 | [A node sent no busy notice in its first round to a peer that had restarted 64 times](bug-no-notice-after-many-restarts.md) | fixed |
| Z20 | [One node that was kept from its core cost its customers their BFD sessions](bug-starved-member-costs-bfd.md) | fixed |
| Z21 | [A flood of data made a gate slow to find a lost path](bug-flood-hides-lost-path.md) | fixed |
| Z22 | [As a flood began at a slow gate, other customers' packets grew stale behind it](bug-flood-begins-at-slow-gate.md) | fixed |
| Z22b | [As a flood begins at a very slow gate, other customers can still lose packets](bug-light-loss-as-flood-begins.md) | fixed |
| Z25 | [Floods through long ACLs added up at one host, 8 ms for each gate](bug-flooders-behind-many-gates.md) | fixed |
| Z62 | [A gate that alone is short of CPU is replaced, if its customer has BFD](bug-lone-starved-node-is-replaced.md) | limit |
| ZE1 | [After a flood, an idle gate goes on dropping another customer's bursts](bug-share-outlasts-its-flood.md) | fixed |
| ZE2 | [A host's drain fills a shadow's host beyond its `capacity_pps`](bug-swap-ignores-capacity.md) | fixed |

### The lab or the audit judges wrongly

| ids | bug | state |
| --- | --- | --- |
| BH2 | [The audit calls the status false when a customer floods past its own limit for over 6 s](bug-audit-convicts-a-flooders-health.md) | fixed |
| C8 | [The audit convicted correct behaviour in a blackout that had missed two nodes](bug-audit-convicts-a-partial-blackout.md) | fixed |
| C9 | [The audit convicted a drain that would not use an I/O node whose links were still graded lossy](bug-audit-convicts-a-drain-after-a-loss.md) | fixed |
| C10 | [The audit took a session for ended when a replacement drew its predecessor's port](bug-audit-misreads-a-reused-port.md) | fixed |
| C11b | [The audit missed bytes that were sent while it was stopping its captures](bug-audit-reads-past-a-captures-end.md) | fixed |
| C16 | [The audit played only a part of a blackout](bug-audit-plays-half-a-blackout.md) | fixed |
| G11 | [`scripts/fuzz` did not build](bug-fuzzers-do-not-build.md) | fixed |
| G352 | [Behind borders, the lab took a slow sandbox for a second owner](bug-lab-convicts-a-slow-sandbox-behind-borders.md) | fixed |
| G412 | [On a saturated machine the lab reported packets that followed withdrawn routes](bug-lab-convicts-unread-changes.md) | fixed |
| G501 | [The lab called packets misdelivered whose router's session had rightly expired](bug-lab-convicts-an-expired-session.md) | fixed |
| G510 | [Behind borders, the lab could excuse a withdrawn route for ever](bug-lab-excuses-undelivered-changes.md) | fixed |
| G512 | [With borders, `nearly-full` never reached time 0](bug-lab-ignores-memory-for-borders.md) | fixed |
| G514 | [The lab seldom looked at a slow border's window, and convicted its clients](bug-lab-misses-a-borders-window.md) | fixed |
| G515 | [Behind borders, the lab took a slow sandbox's closed window for a reset](bug-lab-takes-a-closed-window-for-a-reset.md) | fixed |
| G570 | [A simulated run with borders could not be replayed from its seed](bug-simulation-with-borders-does-not-repeat.md) | fixed |
| G592 | [On many machines the lab reported config as lost that had taken effect](bug-lab-changes-config-unannounced.md) | fixed |
| G600 | [A program whose code had a certain length could not be started](bug-program-does-not-load.md) | fixed |
| G611 | [The lab convicted a packet that followed a route whose withdrawal had not arrived](bug-lab-convicts-a-hidden-unread-withdrawal.md) | fixed |
| G612 | [The audit convicted a gate for lacking a route that had been withdrawn](bug-audit-dates-a-withdrawal-late.md) | fixed |
| G620 | [The lab gave up on a drain whose last copy took over 30 s](bug-lab-takes-a-long-copy-for-a-stuck-drain.md) | fixed |
| KN113 | [The lab excused any loss while a reflector was cut off, and any loss or reset beside a lossy node](bug-lab-excuses-too-much.md) | fixed |
| L9 | [The lab convicts a slow host of a route change that was last seen unread](bug-lab-takes-silence-for-reading.md) | fixed |
| LD9 | [The lab called a paused gate's one allowed batch a second owner](bug-lab-convicts-the-allowed-late-batch.md) | fixed |
| LX1b | [The lab called a right packet from the backbone misdelivered](bug-lab-convicts-a-packet-from-the-backbone.md) | fixed |
| ME2 | [The simulator took a true report of flapping for a site that had not recovered](bug-simulator-forgets-that-flaps-are-recalled.md) | fixed |
| PK1 | [The lab's card gave a busy shard only its equal part of each batch](bug-lab-throttles-a-busy-shard.md) | fixed |
| R24 | [The audit took the routes that must go, when every host is dead, for false withdrawals](bug-audit-convicts-the-peers-timers.md) | fixed |
| R30 | [The audit convicts the withdrawal of a router's routes, though the router stays away](bug-audit-convicts-an-absent-routers-withdrawal.md) | fixed |
| SM1 | [The lab missed an End-of-RIB whose two parts came out of order](bug-lab-misses-a-split-end-of-rib.md) | fixed |
| TK1 | [The lab took a reset's late withdrawal for that of a later change](bug-lab-takes-a-resets-withdrawal-for-a-change.md) | fixed |
