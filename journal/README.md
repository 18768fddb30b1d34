# The journal

<!-- Generated by scripts/index from the journal's entries. Edit those. -->

One entry for each decision: the problem, the options, what was measured and what was only argued, and the wrong
guesses. An entry tells how things stood when it was written. [The manual](../docs/README.md) tells how they are.

To read only three, take [terms and gates](terms-and-gates.md), [the journal of inputs](input-journal.md) and
[graceful restart](graceful-restart.md). [The bugs](bugs/README.md) have a folder of their own.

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
| [targets-of-a-table](targets-of-a-table.md) | Beyond 4,096 targets for one RD, and while memory is short, a peer outside adds only those that the site imports. The others are remembered as those of discarded routes are, so a new import brings a refresh. |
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
| [dropping-as-it-is-read](dropping-as-it-is-read.md) | An overloaded gate queues nothing for want of its own time. It holds every customer to one rate, which follows the wait in its socket. A relief of slow gates was tried, and taken out again. |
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
| [judging-the-config](judging-the-config.md) | One function judges the config that an edit would leave, whatever the edit. A problem is excused only as far as a config that was stored whole has it too. |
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
| [tenants-first-names](tenants-first-names.md) | Routes, holds, the history and stored config know a tenant by its first name for good. The catalog has a table of present names, by which documents are translated on their way in and out. |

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
| [which-site-is-meant](which-site-is-meant.md) | In a fleet, a customer's name picks a site only if nothing else in the command points to another. Otherwise `perch` refuses. |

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
| [stages-side-by-side](stages-side-by-side.md) | Tests on real processes run in two lanes of cores, and all that needs no clock gets the time that is left. Those lanes take 32 minutes on eight cores, where the goal was 30. |
| [steady-tests](steady-tests.md) | Tests that run by the clock were played on crowded cores, and their races mended. Their files are now in memory, and their sites get fair shares of the cores. |
| [testing-against-linux](testing-against-linux.md) | Bad links, sequence wrap and full tables are reached from outside, with no switch in the product. |
| [tests-on-eight-cores](tests-on-eight-cores.md) | Files of tests are compiled in batches, and the whole sanitized run is a stage that must be named. `scripts/test` then takes about an hour on eight cores with warm caches, and nearly two without. |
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
| [benchmarks-of-release-0-3](benchmarks-of-release-0-3.md) | The main job against 0.2.1 and against the first working version, a whole night, and the borders' benchmark. |
| [every-scenario](every-scenario.md) | Of 39 scenarios, by their latest runs, 31 pass, 6 fail and 2 have no whole run with borders. With direct peering, 31 pass, 2 fail and 6 have no whole run. Some passed only after an earlier failure, and each failure is described below. |
| [five-scenarios-behind-borders](five-scenarios-behind-borders.md) | Two scenarios that had failed with borders, and three that had not been played, showed no fault that could be laid to the borders. Four still lack a pass in real time. |
| [large-site](large-site.md) | `large-site.yaml` fails on 32 virtual cores: its sessions alone take half of them, and its packets would take about 40 more. A quarter of it is patched by rack with no reset. |
| [long-checks-for-0.3](long-checks-for-0.3.md) | All 35 planted faults were caught, and the upgrade and the package passed. One cell of interop failed, and 6 of 31 scenarios on their first run. Two of those led to fixes, and four had too few cores. |
| [main-job-after-format-7](main-job-after-format-7.md) | `full-site-four-hosts` on one machine of 32 cores, after the fixes to the catalog, the route cache and the borders' targets. |
| [main-job-after-the-worst-bugs](main-job-after-the-worst-bugs.md) | At 524488c0, `drain-150` passed with borders on three fresh seeds, once beside 180,000 foreign RDs. |
| [main-job-with-tables-at-the-gate](main-job-with-tables-at-the-gate.md) | Beside release 0.1.0, a drain takes three fifths of the time and a packet a third of the delay. `full-site` failed whenever a gate fell behind once, until diverted senders got its spare time. |
| [nights-on-32-cores](nights-on-32-cores.md) | `full-site-night` loses nothing in its patch after three changes to how gates work on tables, and still misses two limits. The fleet now starts on one machine. A full site cannot be upgraded live. |
| [outside-checks-of-format-5](outside-checks-of-format-5.md) | What independent tests of config, recovery, routes, the upgrade and a whole patch found at ebf50a0, and how the main job ran. |
| [performance-runs](performance-runs.md) | Drains, packet rates, a whole site and memory, at each commit that was measured up to release 0.1.0. |
| [promises-checked-at-0-2](promises-checked-at-0-2.md) | An independent check of 9a66ff08 under faults and load lost no acknowledged write and misdelivered no packet. It found four bugs, and left many promises untried. |
| [promises-of-the-third-release](promises-of-the-third-release.md) | A record of clients under faults, the audit and the probes, at fd3cb450 and 458e60fa. No packet or route strayed, and no acknowledged change was lost. Five bugs were found. |
| [scale-runs](scale-runs.md) | Sites on 20 to 333 machines, the bottlenecks met, and how release 0.1.0 came to be slower there than its forerunners. |
| [scenarios-behind-borders](scenarios-behind-borders.md) | With `--backbone borders`, 14 scenarios have passed in real time and 12 more only in the simulator. Five have no pass, and the largest were not played. |
| [seeds-and-planted-faults-for-0.2](seeds-and-planted-faults-for-0.2.md) | Fresh seeds found one crash, and 8,000 passed after the last fix, where 100,000 were planned. Of 35 planted faults, 33 were caught, and two were missed in searches that were cut short. |
| [small-machines-with-tables-at-the-gate](small-machines-with-tables-at-the-gate.md) | `site-small-machines` on 85 one-core machines, once gates forward by table and probes have a budget. |
| [small-machines-with-ticks](small-machines-with-ticks.md) | `site-small-machines` on 85 one-core machines, once hosts run by ticks and nodes wake once in a beat. |
| [table-runs](table-runs.md) | A full table to 1 and 28 peers, memory for each route and sandbox, and BIRD moved by graceful restart. |
| [the-fleet-with-joined-sites](the-fleet-with-joined-sites.md) | 1,000 machines could not be had. On 500, six joined sites never had all their customers protected at once. Four started, and then collapsed at peak, as did a lone site. Every run failed. |
| [the-fleet](the-fleet.md) | Twelve sites with 30,000 customers were patched at peak on 1,000 machines, in 160 s. The run failed: it lost 0.08% of its packets, reset 4 of 900,000 sessions, and crashed a host. On one machine the fleet no longer starts. |
| [trials-of-release-0-2](trials-of-release-0-2.md) | What an operator does with 0.2.0, tried with real routers: installing, upgrading, patching, billing and clearing a session. Two runs failed on a starved machine, and a patch under real systemd did not finish. |
| [where-the-time-goes](where-the-time-goes.md) | One table for the main job at full size, beside the least time that the hardware could need. It says what to make faster next. |
