# A lost reflector took a PE's live routes with it, if the other reflector had ever carried that RD

Bug RG3. Fixed. Effect: routing.

**Found by** an independent test of the fix of RA1. No release had it.

**How it showed.** A PE stopped being a client of one reflector. 30 s later the other fell silent. At its hold time the PE's routes were withdrawn, and 0 of 40 packets arrived, though the PE was well.

**Cause.** That fix took an emptied source of any age for a withdrawal that the lost reflector had missed.

**Fix.** It is undone: a reflector outvotes a lost one only in an RD in which it has routes. Nothing in a table tells an old withdrawal from a new one, and to lose live routes is worse than to keep dead ones.

**Cost.** [RA1](silent-reflector-keeps-last-routes.md) is open again.

**Test.** `Losses.ALostReflectorsRoutesStayIfTheOtherCeasedToCarryTheirRdLongAgo` in `tests/border/losses_test.cc`, and `OneClient.AReflectorDoesNotOutvoteALostOneInAnRdThatItOnceCarried` in `rib_test.cc`.
