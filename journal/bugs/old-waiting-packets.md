# Packets that waited for a neighbour were sent when their host became the owner again, however much later

Bug F13. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** One was sent after an hour in virtual time, and after 26 s with `perch move` to the shadow and back.

**Cause.** A follower never emptied the list, and a packet's age was checked only while its neighbour was unresolved.

**Fix.** A sandbox forgets its waiting packets when it replays another owner's journal, and never sends one that has waited for 3 s.

**Test.** `tests/sandbox/waiting_packets_test.cc`, `OfAnEarlierTermAreNeverSent`; `tests/forwarding/neighbours_test.cc`, `APacketIsNotSentWhenItsAnswerIsReadTooLate`.

**Cost.** None known.
