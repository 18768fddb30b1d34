# A circuit gets twice its share of voice if some of its packets go through the sandbox

Bug CT13. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT13.

**How it showed.** A share of 500 kbit/s let about 950 through as EF.

**Cause.** A packet that is beyond the share at the gate is punted unmarked, and the sandbox has a bucket of its own.

**Fix.** The gate clears the DSCP in the frame that it punts.

**Test.** `TablePath.PuntsAPacketBeyondTheShareOfVoiceWithoutItsMark`, and `tests/interop/test_voice_share_is_given_twice.py`.

**Cost.** One more copy of such a frame.
