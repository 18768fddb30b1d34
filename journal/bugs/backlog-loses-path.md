# A gate that was behind with its socket took its paths for lost

Bug U12. Fixed. Effect: overload.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** Starved gates logged `path_down` and handed their customers to standbys that were as busy.

**Cause.** Retries were counted although the replies lay unread in the node's own socket.

**Fix.** A path is `down` only once the node has read through 150 ms of its silence, or after 100 retries.

**Test.** `tests/io/reachability_test.cc`: `Reachability.RepliesThatLieInTheNodesOwnSocketLoseNoPath`.

**Cost.** A node that is behind takes up to 1 s to find a path that is really lost.
