# BFD with Poll set was under no limit, and grew an I/O node's memory

Bug QD4. Fixed. Effect: overload.

**Found by** an independent tester.

**How it showed.** Under `control_pps: 200`, a router's 25,000 Polls got 14,154 answers in 3.4 s. With intervals of 4,000 s, 300,000 of them grew the gate by 2.9 MB.

**Cause.** The gate took a session's packets before its policer saw them. Each Poll also left a timer in a heap, until that was due.

**Fix.** A packet that comes within half the agreed interval of the last pays from the quarter of `control_pps` that unproven BFD has, unless it ends the session. The timers are a set with one entry for each customer.
The case now gets 286 answers in 5.7 s, and the gate grows by under 0.1 MB.

**Considered.** Policing every packet with BGP's segments. A flood of those would then end BFD sessions that outlast it in 0.3.0, and so would a `control_pps` below a stored customer's own BFD.

**Cost.** During a flood, a Poll or a Final that closely follows another packet may have to be repeated. A kernel program still takes exact repeats of the last packet under no limit; it does not answer them, and only notes the time.

**Test.** `BfdFlood.*` in `tests/io/bfd_engine_test.cc`.
