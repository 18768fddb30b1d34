# A router that kept asking for a refresh, or read slowly, kept the old export policy for ever

Bug R6, M8. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** 300 s after a policy forbade 200/8, a router that asked every 2 s still held it and was sent more. A
new session that did so never got its whole table.

**Cause.** Each refresh started a sweep from the first prefix, and feeds wait for sweeps. A sweep also waited for the
end of the change log, which a peer that reads just as fast as changes come never reaches.

**Fix.** A refresh waits for the sweep or feed that is under way. Once two tables' worth of changes have gone before one
of those, changes go by way of the backlog, which gets half of each pull.

**Test.** `tests/bgp/repeated_refresh_test.cc`: `RepeatedRefresh.*`. `tests/routing/table_test.cc`:
`AChangeOfPolicyReachesAPeerThatReadsOnlyAsFastAsChangesCome`.

**Cost.** A refresh that is asked for during a first feed sends the whole table a second time. The layout of a copy
changed.
