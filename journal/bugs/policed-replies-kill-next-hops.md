# Routes were withdrawn because Perch's own limit dropped their next hops' ARP replies

Bug G361. Fixed. Effect: routing.

**Found by** a review from outside.

**How it showed.** With 1,000 live static next hops and `control_pps: 200`, 119 routes were still missing after 54 s.

**Cause.** A sandbox asks for its neighbours in batches, and the replies come back together. The gate lets ARP have a quarter of `control_pps`, and the sandbox polices it again.
Neither told the neighbour table what it had dropped, so each dropped reply counted as a missed one.

**Tried.** Two designs were weighed. To pace the requests to the limit needs a fair order among them, and 1,000 next hops would then take 40 s to resolve at that limit, and as long to be found dead.
Instead, one reply to each request passes both policers. The gate notes the requests as they leave, and the sandbox knows which neighbours it is waiting for. A flood gains one frame for each request.

**Test.** `tests/interop/test_policed_replies.py`: `test_replies_that_the_sandbox_asked_for_pass_a_low_control_limit`.

**Cost.** Four bytes at the gate for each unanswered request, for 65,536 of a customer's at most. A reply that crosses a move of the gate is policed as before, and is asked for again.
