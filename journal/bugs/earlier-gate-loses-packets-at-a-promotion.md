# Behind a gate of 0.2.1, a silent owner cost 370 ms of packets once the hosts were upgraded

Bug GK2. Fixed. Effect: routing.

**Found by** an independent test of the upgrade, before the release.

**How it showed.** Under `forwarding: host`, with upgraded hosts and gates of 0.2.1, an owner was paused for a second. Each of two streams of 240 packets a second lost 88. With the gates upgraded too they lost 7.

**Cause.** After 30 ms such a gate sends its frames to the shadow, to stand in, and an upgraded shadow [does not](../hosts-take-whole-frames.md). We took it that the gate sends them again at the promotion.
It does so only when the frames' destination changes, and that is the shadow before and after. A killed owner hides this, as its port refuses and the promotion comes at once.

**Fix.** A host remembers the first head of the series that it has left unanswered, and refuses that when it takes over. The gate then sends that frame and all later ones again.

**Test.** `tests/interop/test_earlier_gate_promotes_a_shadow.py`.

**Cost.** Those packets are up to 400 ms late. The code goes with the other support for 0.2.1.
