# A circuit that took over another's name was billed twice

Bug CN6. Fixed. Effect: status.

**Found by** an independent test of clients and connectors, CN6.

**How it showed.** One apply removed `london`, and renamed `london-new` to `london`. By the guide's recipe, Prometheus billed
23.3 MB for 11.0 MB.

**Cause.** Counts followed the VNI, and a series follows the name. So the series jumped to the other circuit's total.

**Fix.** A renamed circuit starts from zero, as its new `discontinuity_time` says. An earlier gate's counts under another
name are not added.

**Test.** `CircuitCounters.StartFromZeroUnderANewName` and `tests/interop/test_renamed_circuit_is_billed_twice.py`.

**Cost.** A renamed circuit no longer shows what it carried under its old name.
