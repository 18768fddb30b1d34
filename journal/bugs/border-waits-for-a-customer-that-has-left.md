# A restarted border waits 75 s for a customer that has left its pair, and the backbone keeps that customer's withdrawn routes

Bug QR3. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The border stays `recovering` for 75 s, and answers no arriving customer. A route that the customer withdraws 10 s after the fault stays at another PE for 65 s.

**Trigger.** A border loses both hosts in the last second before a customer leaves its pair.

**Cause,** as read. `list_clients()` names the leaving customer to the replacement. Its Cease goes to the dead connection, and it never calls again. `Restart::clients_` in `border/restart.cc` loses an entry only by a table or at the deadline.

**Until it is fixed.** Change a customer's pair only while the borders are `protected`. It ends by itself after 75 s.

**Test.** `tests/interop/test_border_waits_for_a_customer_that_has_left.py`. It aims at that second by the clock, and can miss it. It showed the bug in three of the tester's four runs, and not in one replay on crowded cores.
