# After a gate was moved by hand, a later drain left gate and owner in one rack for ever

Bug A47. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** Three racks, and `perch move` to an I/O node that was right for them. A later drain put the owner
into the gate's rack. Nothing parted them again, and the site stayed degraded.

**Cause.** A gate that the operator has chosen is not moved for the sake of racks, nor is any owner, and the choice
never ended.

**Fix.** It ends with a term that has another gate, or that brings an owner into the gate's rack which the operator did
not send there.

**Test.** `tests/controller/chosen_gate_test.cc`.

**Cost.** Such a gate may move once more than it did.
