# A customer that hangs hosts which are very short of CPU can end more than two

Bug Z63. Open.

**Found by** the project's own tests.

**How it showed.** Three sites of ten nodes each shared three cores with three busy loops. The planted hang of `tests/cli/test_quarantine.py` ended three or four hosts, and not two, in 11 of 24 runs.

**Cause.** A hang is blamed after 0.5 to 0.75 s of CPU time, so that a pause or a busy machine blames nobody. On such hosts that took several seconds. The leader waits for a silent host only as long as hold times allow, and for 4.5 s at most. It then gave the customer, with fewer than two strikes, to another shared host.

**Tried.** Nothing. A longer wait would cost the routes of a customer whose hosts are dead. A replacement in a solo whenever a deputy has named the customer as stuck might do, but solos are started only after a strike.

**Test.** Expected to fail: `tests/sim/crashed_hosts_test.cc`: `ThatAreSlowToFindAHangCostNoThirdHost`. Its hang is a pause, with no notice from a deputy.

**Cost.** None.

**Until it is fixed.** Give each host a core of its own. The customer is still quarantined, some seconds later.
