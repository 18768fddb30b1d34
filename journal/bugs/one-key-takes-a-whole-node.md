# A host's key could take most of any node's memory, streams or processor with little effort

Bug A19, A20, A21. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** A19: ten streams, each with 59 MB of an unfinished message, took a controller and a host from 31 to 630 MB, and nothing
bounded the streams of one key but the node's 4,096. A20: 450 datagrams a second, each from an invented process, took an idle gate from 10% to 80% of a core.
A21: a Hello put a rack of a megabyte into etcd for good. A report of empty entries was decoded whatever their number, at over 100 bytes for each 2.

**Cause.** The bounds were for each stream, or for all peers together, and a certificate was taken as a sign of good faith.

**Fix.** One address of a host or an I/O node has at most 256 streams, 128 MiB of unfinished messages, 320 MiB waiting to be sent to it, and 64 links that
the leader has not named. A controller counts the parts of a large message before it decodes one that is not an I/O node's. A rack has at most 255 bytes,
and the leader remembers 100,000 unknown customers of a node. A key can still flood a node, as anybody on the network can.

**Test.** `tests/runtime/event_loop_test.cc`: `OneNode*`; `tests/node/many_incarnations_test.cc`: `GetFewLinksUnlessTheLeaderHasNamedThem`;
`tests/controller/bystander_test.cc`: `PutsNothingLargeIntoEtcdAsItsRack`, `AReportOfMoreEntriesThanASiteHasIsNotDecoded`.

**Cost.** A look through a node's streams at each new one, and at each read while a stream holds over 256 kB.
