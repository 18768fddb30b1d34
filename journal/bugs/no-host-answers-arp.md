# With no host left, traffic stopped after half a minute, though the gate had the routes

Bug G383. Fixed. Effect: routing.

**Found by** a check from outside, with BIRD and Linux hosts, soon after forwarding at the gate had become the default.

**How it showed.** All hosts were paused while a Linux host sent numbered packets. The gate should have forwarded for 108 s. IPv6 stopped after 27 s and IPv4 after about 32 s,
when the sender's neighbour entries for its gateway had aged and its probes went unanswered.

**Cause.** Only a sandbox answered ARP and ND for its addresses. The gate passed the requests to an owner that was not there.

**Fix.** While its table is in force and it hears no owner, the gate answers from its own config, on customers' circuits and on the core. It needs the lease for that as for a packet,
since a reply draws the switch to its sender. The request still goes on, so an owner that was only late answers too, and learns the sender.

To answer always would need no verdict on the owner. But every request would then get two replies, or the sandbox would have to be told which ones to leave.

**Test.** `tests/interop/test_last_routes.py`: `test_a_gate_with_no_host_forwards_for_a_sender_whose_neighbour_entry_has_aged`. `tests/io/table_path_test.cc`: `TablePath.AnswersArpForItsOwnAddressOnlyUnderTheLease`.

**Cost.** None for data packets. The gate asks for no neighbour and learns none, so a station that is new, or has moved, gets no packets until there is an owner again. Nor does it speak BFD.
