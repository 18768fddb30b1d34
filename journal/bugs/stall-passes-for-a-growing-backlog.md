# A gate whose time is stolen in bursts drops its busiest customer's packets

Bug KN58a. Fixed. Effect: overload.

**Found by** repeating [the fleet's conditions](fleet-loses-packets-and-sessions.md) on one machine.

**How it showed.** Three gates had 10,000 packets a second each, and were stopped for three quarters of the time. In two runs of one seed, 162 and 390 packets were lost around moves. The second run's counters put them down to `overload`.

**Cause.** A few stalls in a row make a gate count as overloaded. It then cuts a backlog that has grown for 0.2 s down to 256 kB, and the stalls counted toward that time.

**Fix.** They no longer do, and [no backlog is cut any more](../dropping-as-it-is-read.md). That seed then lost nothing. Another lost 615 packets of one customer, which is [KN60](one-customer-loses-packets-with-no-fault.md).

**Test.** `tests/io/window_test.cc`: `Window.AnOverloadedGateDoesNotShedACustomerForWhatAStallHasLeft`.

**Cost.** A gate that keeps stalling holds a flood for longer, within the same bounds on memory.
