# BFD changes its timers with no Poll Sequence, if the Final of its handshake comes late

Bug PX9. Fixed. Effect: routing.

**Found by** an independent test that followed other routers' public bug reports, PX9.

**Cause.** A session that routes wait for polls in Down and Init. That poll's Final ended the sequence that began at Up.

**Fix.** A Final counts only once the present Poll has been sent. After an earlier poll it is sent twice first, so that an interval has passed (RFC 5880, 6.8.3). That also holds for two changes in a row.

**Test.** `BfdPoll.IsNotEndedByTheFinalOfTheHandshakes`; `tests/interop/test_bfd_final_of_an_earlier_poll.py`.
