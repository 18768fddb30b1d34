# A replacement withdraws the live routes of a site whose hosts are rebooting, after 9 s

Bug RV5. Open. Effect: routing.

**Found by** an independent test of recoveries, RV5.

**How it showed.** While one site's hosts were away, a replacement in the other withdrew that site's route at 9 s. Packets were
lost until 27 s.

**Cause.** A sandbox filters a PE that it has never heard unless its reflector was heard lately, and a border with stale routes
counts as unheard.

**Until it is fixed.** Nothing need be done. The routes return with the other site's hosts.

**Test.** `tests/interop/test_replacement_filters_a_restarting_site.py`. No fix has been tried.
