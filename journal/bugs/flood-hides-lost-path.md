# A flood of data made a gate slow to find a lost path

Bug Z21. Fixed. Effect: overload.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reading, and then in a test. A gate that was dropping data did not hand over after 110 ms without replies from a switch, and one that was behind with its data took up to 1 s. BFD at 3 x 100 ms outlasts neither.

**Cause.** A gate blames no path while its own socket has overflowed or is unread, and it counted all its queues. But an overloaded gate has the replies sorted into the control queue, which it reads first.

**Fix.** It goes by the control queue alone, once it has read what came before the sorting began. A switch that has sent a reply in a bundle, which no real one does, is judged as before, as bundles wait with the data.

**Test.** `tests/io/reachability_test.cc`: `AFloodOfDataHidesNoLostPathUnlessTheRepliesWaitBehindIt`; `tests/runtime/overload_test.cc`: `IsUpToDateWithControlOnceItHasReadWhatWasNotSorted`.

**Cost.** None known.
