# One host's crash resets a session of every customer, if a border's shadow is behind

Bug RV16. Open. Effect: routing.

**Found by** an independent test of recoveries, RV16.

**How it showed.** A border's host crashed while its shadow was behind, and every customer's session to that border was reset.

**Cause.** A shadow that is behind can only restart the sessions, and a border has one with every customer.

**Considered, not built.** The owner has acknowledged bytes that no other host has, so those connections cannot go on.

| option | why not |
| --- | --- |
| A border waits for a silent shadow for a third of the hold time, and not 700 ms. | It would pass the test, whose cut lasts 1.5 s, and fail a longer one. Bad news needs both borders, so each loss of a shadow's machine would delay the site's withdrawals by 3 s. |
| Only the sessions that have had a segment since are restarted. | Each has a keepalive every 3 s, and the gate knows one mark for the whole sandbox. |
| A customer does not count this reset. | The session is reset all the same. |
| The gate keeps the journal while the shadow is behind. | It would work. But a gate would need a stream and a buffer for it, and rule 5 of ownership a third party. |

**Until it is fixed.** Nothing need be done. The other border keeps the routes meanwhile.

**Test.** `tests/interop/test_borders_shadow_is_behind.py`.
