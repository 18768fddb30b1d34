# A gate that is short of time for half a second dropped packets of the heaviest customers that it could have kept

Bug FR1. Fixed. Effect: routing.

**Found by** an independent test of [dropping the excess as it is read](../dropping-as-it-is-read.md), against the build before it.

**How it showed.** A gate that forwards in user space carries 450,000 packets a second, on under half a core. It is paused nine times for 50 ms, 10 ms apart. That is the site of `experiments/overload/run`,
with 20 light customers, weights of 5 and 60, and packets of 128 bytes.

| pauses | lost before | lost with the bug |
| --- | --- | --- |
| those nine, three runs | 0, 0, 0 | 100,013, 83,290 and 92,931, all of the two heaviest customers |
| 300 ms, and 60 ms later 200 ms | 0 | 0 |
| slowed by 97% for 0.5 s | 0 | 0 |
| slowed by 95% for 1 s | 346,458 | 242,565 |

In the first row the light customers' 99th percentile of delay was 294 to 458 ms before, and 262 to 360 ms with the bug. No session was reset.

**Cause.** The gate dropped once the wait had stood over 100 ms for 80 ms of its own running. It used to keep packets for 0.5 s. It cannot know that the shortage is about to end.

**Fix.** If stalls explain the wait, the gate begins only once they have gone on for 0.5 s, the wait stands at 0.4 s, or the socket overflows. It then halves the heaviest rate at once.
Three runs of those nine pauses lost nothing, and three without the fix 97,105 to 115,249. A steady overload begins as before.
The rule is off with a `linger_us` of 8,000, where all times are longer: in virtual time such a gate loses nothing to eleven of these pauses.

**Tried.** To begin later in every overload broke three tests of the wait. To do so only after stalls, without the halving, broke one. With it, the longest wait under lasting stalls was 331 ms in 40 fresh seeds, against 353 before.
With the rule on at a linger of 8 ms, `small:bursts:55` lost 37.0, 17.3, 6.1, 10.8 and 8.5%, against 13.3, 15.8, 1.4, 7.8 and 8.7%. So it was turned off there. The real runs above were made before that last change, and have no linger.

**Cost.** The edge has only moved: in virtual time eleven such pauses cost packets, where seven did. One pair of runs of `fast:bursts:65` lost 48.8% with the fix and 46.8% without, and one of `fast:steady:65` 33.5% and 37.8%, on a busy machine.

**Test.** `SlowGate.LosesNothingToHalfASecondOfStalls` in `tests/io/fair_rate_test.cc`.
