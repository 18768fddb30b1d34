# One lost datagram made a later crash withdraw the customer's routes

Bug O16. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** The `ServeAck` that ends a recovery was lost. Five minutes later both hosts crashed, and the routes
were withdrawn at once.

**Cause.** It was sent only once, so the gate dated the next fault from the last.

**Fix.** The gate repeats `Serve` every 500 ms while it takes the owner to be recovering.

**Test.** `tests/sim/lost_serve_ack_test.cc`: `DoesNotDateTheNextCrashFromTheLast`.

**Cost.** Four signals a second for each customer that is recovering.
