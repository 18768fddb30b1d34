# A flood through one customer's long ACL reset other customers' sessions

Bug F1. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** 150,000 small packets a second into an `acl_in` of 1,000 rules gave four other customers on the same two hosts 6 to 10 resets and 4 to 8 promotions in 10 s.

**Cause.** A gate let 2 MB be unread at a host, whatever the packets cost there, so heartbeats and control frames waited up to 0.8 s behind them. After a stall the host's event loop counted any batch of datagrams as 1 ms, and so worked for up to 500 ms without polling.

**Fix.** The gate reckons the worst that a customer's ACLs can make a packet cost, and keeps the customer's unanswered packets within 4 ms of that (`io/datapath/dispatcher.h`). The rest wait in the customer's own backlog, so a burst is not lost and only a flooder's queue overflows. The host's answers open the window, so it follows the real cost and the speed of the machine. A gate's customers at one host draw their windows from one pool of 8 ms, and each is always left 50 µs. In a site of many gates the pool is smaller ([Z25](flooders-behind-many-gates.md)). Frames that are not parked get no answer, and count against the link's window by their cost. The event loop's catching up is bounded by CPU time.

**Test.** `tests/interop/test_costly_packets.py`, `test_a_flood_through_an_acl_costs_other_customers_nothing`; `tests/io/window_test.cc`, `Window.*`; `tests/runtime/event_loop_test.cc`, `CostlyDatagramsDoNotKeepItFromPollingAfterAStall`.

**Cost.** A customer with 1,000 rules has at most 400 packets under way (200 with as many rules in and out), even if its packets match the first rule: by arithmetic, 400,000 a second at a round trip of 1 ms between gate and host. With 25 rules or fewer the window is larger than what a gate parks anyway. No format changes.
