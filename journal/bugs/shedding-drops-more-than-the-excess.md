# A gate that is a little short of time drops all of its busiest customer's packets

Bug WI1. Fixed. Effect: overload.

**Found by** `full-site`, seed 82001.

**How it showed.** A gate that took 0.69 of a core counted as overloaded twice, for 2.3 and 1.2 s. Its busiest customer lost 651,900 packets, all of them for 100 to 390 ms at a time.

**Cause.** Three things made an overload worse than it was.

1. An overloaded gate queued all but 32 of a customer's frames in each spell, even with an empty socket. That costs more than to forward them.
2. It worked those queues off in turns of 50 µs, each of which ended with a datagram to every switch.
3. A queue that had grown for 0.2 s was cut to 256 kB, by dropping all that came until it was so short.

**Fix.** Frames are queued only while they wait 20 ms in the socket. A gate that has read everything takes turns of 400 µs. A queue is shed once it is 0.5 s old or nearly full, and then only stops growing.

One gate with 400,000 packets a second, 60% of them one customer's, was stopped for 75% of 0.4 s and for 55% of 5 s. It lost 594,000 and 252,000 packets before, and 43,000 and 70,000 with a first form of the fix, which still shed after 0.2 s.

**Test.** `tests/io/window_test.cc`: `AShedCustomerLosesSomeOfEachMomentsFramesAndNeverAll`, `AnOverloadedGateQueuesNothingWhileItKeepsUpWithItsSocket`.

**Cost.** A shed customer's packets waited up to 0.5 s, and the others' up to 20 ms. [A fair rate](../dropping-as-it-is-read.md) has since replaced those queues.
