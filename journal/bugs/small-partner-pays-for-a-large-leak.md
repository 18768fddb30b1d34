# A partner lost a shared service to a leak nine times its size

Bug FW2. Fixed. Effect: outage.

**Found by** an independent test of forwarding, FW2.

**How it showed.** A florist leaked 2,700 routes to a service with a limit of 1,000, and a bank lost its 300 for a minute or more.

**Cause.** The largest PE was chosen as the limit was passed. The bank then counted twice, and only a part of the leak had come.

**Fix.** The choice [waits until one session is over by itself](table-that-fits-is-discarded.md). If another PE then goes on to fill the table, smaller ones that went before it are asked for again at once.
Such a partner still lacks its routes until they have come.

[A limit for each PE](../a-limit-for-each-pe.md) has since replaced this choice among partners.

**Test.** `tests/bgp/shed_pes_test.cc`: `NeverDiscardsAPartnerThatALeakHasYetToOutgrow`; `tests/interop/test_small_partner_pays_for_a_large_leak.py`.

**Cost.** One more ROUTE-REFRESH in that case, and one new saved field.
