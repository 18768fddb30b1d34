# A packet from the backbone still paid for every path and next hop of its prefix

Bug V24. Fixed. Effect: overload.

**Found by** a tester.

**How it showed.** In the code, beside [R44](best-own-path-for-each-packet.md). Timed alone on a busy machine, a lookup took 100 µs with 900 remote paths and 64 next hops, 200 µs with 900 fresh paths behind a withheld one, and 9 µs under 129 nested prefixes.

**Cause.** For each packet, `Table::lookup_from_backbone` searched the paths for each next hop and unpacked its attributes, chose among all fresh paths if the best was withheld, and searched the trie once for each prefix length.

**Fix.** A list of paths keeps the own path that is offered, and whether its next hops carry the customer's targets. Both follow from the list, so copies agree and no format changes. The trie is descended once. The three lookups take 0.06, 0.03 and 1.4 µs.

**Test.** `tests/routing/paths_test.cc` and `prefix_map_test.cc`. They check what is kept and when it is forgotten, not what a packet costs.

**Cost.** A walk over a table's lists at a restart from a copy, and at the first such packet after its targets change. The first packet after a list changes pays as before. A prefix with one path still has its attributes unpacked for each such packet: 1.7 µs with 700 communities.
