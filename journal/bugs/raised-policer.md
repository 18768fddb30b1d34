# A policer that was raised kept its debt from the old rate

Bug F14. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** From `rate_kbps: 1` to 100000, the circuit dropped everything for 12 s more.

**Cause.** A bucket keeps its debt as a time, which was carried over to the new config.

**Fix.** A bucket starts afresh when its rate changes. So do those of `data_pps` and `control_pps`, in the sandbox and at the gate.

**Test.** `tests/forwarding/packets_test.cc`, `RaisedPolicer.PassesPacketsAtOnce`.

**Cost.** None known.
