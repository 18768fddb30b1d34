# At a promotion the policers charged again for the packets that had waited, and dropped live ones

Bug B46. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** A circuit sent 75% of its `rate_kbps`, a part of it to a host that was off. In 8 crashes of the owner it lost 94 packets for a live host to the policer.

**Cause.** [B39's fix](crash-loses-waiting-packets.md) sends a promoted shadow up to 3 s of waiting packets at once, as new frames. They emptied buckets whose burst is 100 ms.

**Fix.** A promoted shadow gives its buckets for `rate_kbps` and `data_pps` the most that those packets can cost: 3 s of the rate, but no more than the 1 MB or 8,192 packets that a gate can have kept.
What is unused after a second lapses. To mark each copy would be exact, but needs a new format. The tester's case now loses none in 5 stalls and 8 crashes.

**Since then.** The fix and its test went with [parking](../hosts-take-whole-frames.md): no gate sends waiting packets again.

**Cost.** After a promotion, a circuit or customer above its limit may pass that much more, once. For that second the sandbox's bucket for `control_pps` also keeps up to 3 s of unused tokens; the gate's limit is unchanged.
