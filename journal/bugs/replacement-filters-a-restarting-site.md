# A replacement withdraws the live routes of a site whose hosts are rebooting, after 9 s

Bug RV5. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV5.

**How it showed.** While one site's hosts were away, a replacement in the other withdrew that site's route at 9 s. Packets were
lost until 27 s.

**Cause.** A sandbox filters a PE that it has never heard unless its reflector was heard lately, and a border with stale routes
counts as unheard.

**Fix.** A border counts as unheard only for the PEs that it names as coming from a lost reflector. Another site's stale routes need no such care, as its patience and its offer add up to 110 s.

**Test.** `tests/border/second_losses_test.cc`: `AReplacementKeepsTheRoutesOfASiteThatIsRestarting`. On real processes, `tests/interop/test_replacement_filters_a_restarting_site.py`.

**Cost.** None.
