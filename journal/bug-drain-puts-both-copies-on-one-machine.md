# A drain that leaves hosts on only one machine is called safe

Bug Z60. Open.

**Found by** a tester.

**How it showed.** Two machines ran two hosts each, and both of one were drained. The dry run agreed and the drain exited 0, though all 24 customers had been protected and none was afterwards. The status said so.

**Cause.** A drain asks that each customer has a shadow in step again, and not on which machine.

**Tried.** A shadow on its owner's machine was counted as none, which blocked such a drain. But it also blocked patches of a machine with one host, left customers with no shadow at all, and made them move for ever. That was undone ([Z59](bug-machine-as-a-hard-rule.md)).

**Test.** Expected to fail: `tests/controller/shared_machine_test.cc`: `CannotSpareOneUnlessTheOperatorGivesUpProtection`.

**Cost.** None.

**Until it is fixed.** Run hosts on three machines or more, or look at `perch status` after such a drain: it names the customers.
