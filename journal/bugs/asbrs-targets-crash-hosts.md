# One route of an ASBR crashed hosts, if it kept coming with other route targets

Bug QJ7. Fixed. Effect: outage.

**Found by** an independent tester.

**How it showed.** An ASBR announced one prefix 8,000 times, each time with 400 other targets. The borders' hosts stalled for up to 0.6 s, grew to 1.4 GB, and were restarted as hung.

**Cause.** An RD's table was listed under every target that its routes had ever had, and one step visited them all. Routes that stay, each with other targets, did the same.

**Fix.** What a peer outside can add to that list is [limited by what the site imports](../targets-of-a-table.md). No route is dropped for it. The same entry has three more tables that had no bound.

**Cost.** If a customer comes to import a target that was left off the list, the routes that have it arrive after a refresh, so up to a minute later, and `perch status` says `border_lacks_routes` meanwhile.
That takes an RD that has had 4,096 targets and whose routes [still name half as many](dead-targets-fill-a-table.md), or a border that is four fifths full. A table with over 16 targets counts for 160 bytes more for each, which it always took.

**Test.** `ManyTargets.*` in `tests/border/rib_test.cc`.
