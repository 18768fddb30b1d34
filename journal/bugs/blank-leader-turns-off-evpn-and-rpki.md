# Controllers with empty disks turned off EVPN and origin validation

Bug G434. Fixed. Effect: outage.

**Found by** an independent test of features in combination, before any release had it.

**How it showed.** Between the controllers' return and `perch restore`, an EVPN fabric lost 294 of 440 pings, where learning switches lost none. A neighbour with `reject_invalid` had an invalid route accepted.

**Cause.** A leader with no site said the same to its nodes as one whose site has no `evpn` and no `rpki_caches`. So the nodes closed those sessions.

**Fix.** A leader with no site sends no list of switches, and tells hosts that it does not know the caches. Nodes keep what they have.

**Test.** `tests/interop/test_blank_leader.py`.
