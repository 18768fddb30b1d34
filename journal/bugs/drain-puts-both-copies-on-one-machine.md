# A drain that leaves hosts on only one machine is called safe

Bug Z60. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** Two machines ran two hosts each, and both of one were drained. The dry run agreed and the drain exited 0, though all 24 customers had been protected and none was afterwards. The status said so.

**Cause.** A drain asked that each customer has a shadow in step again, and not on which machine.

**Tried.** A shadow on its owner's machine was counted as none, which blocked such a drain. But it also blocked patches of a machine with one host, left customers with no shadow at all, and made them move for ever. That was undone ([Z59](machine-as-a-hard-rule.md)).

**Fix.** Customers move as before, and only the verdict is new. A drain is blocked while a former customer's owner and shadow are on one machine and the drained host is on another, and a dry run says so beforehand. `--unprotected` accepts that.

**Test.** `tests/controller/shared_machine_test.cc`: `CannotSpareOneUnlessTheOperatorGivesUpProtection`, `CannotSpareOneInADryRunEither`, `CannotSpareOneUnderALeaderThatHearsItLate`, `CanSpareAHostOnceTheOtherOfItsMachineIsBack`.

**Cost.** A site with hosts on two machines needs `--unprotected` to drain one of them. The customers of such a blocked drain have moved, and part again after `perch undrain`. A patch is not blocked: it goes by `protected_as_site_allows`, as it does with two I/O nodes.
