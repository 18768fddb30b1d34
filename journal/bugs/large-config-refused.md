# The bound on a config's cost refused a hub with 500 sessions, and other config that the documents allow

Bug L3. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** `scenarios/hub.yaml` was refused: "applying it would hold up a host for 11.7 ms". So were 1,024 neighbours, 10,000 static routes and 50,000 prefix ranges.

**Cause.** A host applies a config in one step of at most 10 ms, and applying was slow. Each neighbour searched all circuits, each BFD session all others, and each next hop was inserted into a sorted table by itself. Static routes went through a tree, prefix lists into a trie, and the config was unpacked twice though it was at hand. No test applied the scenarios' config.

**Fix.** Those steps sort once and then merge or search. A prefix list is a sorted array of intervals. The estimates in `config/cost.cc` follow the new times, and the bound is still 10 ms. Accepted now, each by itself: 1,024 circuits with a neighbour each, 10,000 static routes with a next hop each, 50,000 ranges of either family. Several of these at once would take a host longer than the bound and are still refused, so config.md has a table of mixes that are accepted as a whole, and promises no others.

**Test.** `tests/lab/scenario_configs_test.cc`, `AreAllAccepted` and `SoIsAHubWithAThousandSessions`; `tests/cost/largest.cc`, run by CTest as `largest_configs`; `tests/config/cost_test.cc`, `TheMixesThatTheDocumentsNameAreAccepted`.

**Cost.** A test of a route against a prefix list is a binary search, where it was a walk down a trie; the difference was not measured. No format changes.
