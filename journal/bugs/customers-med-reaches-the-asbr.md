# A customer's MED is passed on to the MPLS core

Bug QC9, QP5. Open. Effect: routing.

**Found by** an independent tester, twice.

**How it shows.** The ASBR gets the MED behind the site's AS, against RFC 4271, 5.1.4. The core then compares the MEDs of offices in different ASes. Another office's router gets none.

**Trigger.** The router of an `external` customer sends a MED.

**Cause,** as read. `Crossing::outward()` in `border/crossing.cc` keeps it. A MED that `vpn.export_policy` sets should go on crossing, and only the sandbox knows whether a policy set it.

**Until it is fixed.** Have the ASBR reset the MED of the site's routes, or set one `med` on all routes in `vpn.export_policy`.

**Test.** `tests/interop/test_customers_med_reaches_the_asbr.py`.
