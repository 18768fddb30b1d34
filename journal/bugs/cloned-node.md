# A clone of a node, run for 3 s, leaves the leader making terms without end

Bug G4. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** One customer went through 26,818 epochs in 94 s, and the status flickered with no cause named.

**Cause.** Peers keep the original as gone for good, while each of its own reports erases that proof. So it was given terms with nodes that
would never speak to it.

**Fix.** The leader tells such a process to start afresh, and logs `cloned`. That is safe on any evidence, as it is no more than a crash; a fence
would not be, so the others are told nothing. So that one stolen host key cannot restart other nodes, it takes the word of an I/O node or of two
machines, or the leader's own sight of the clone.

**Test.** `tests/interop/test_cloned_node.py`: `test_the_site_settles_when_the_clone_has_gone`, which now also wants every customer protected.

**Cost.** An I/O node's key can have a node restarted. It could already cut off any customer.
