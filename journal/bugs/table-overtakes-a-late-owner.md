# Packets are reordered when the gate's table takes over from an owner that is late

Bug OV9. Open. Effect: routing.

**Found by** an independent reading of the guarantees, which had gained this as an exception.

**How it shows.** A site changes from `forwarding: host` to `gate` while an owner is 10 ms from its gate. The table's first packets overtake the owner's last.

**Cause.** The gate does not wait for the owner to return what it has been sent.

**Until it is fixed.** Change `forwarding` when the hosts are not busy. No packet is lost.

**Test.** `LateOwner.IsNotOvertakenByTheTableThatTakesOverFromIt` in `tests/sim/punts_test.cc`.
