# The drain of a silent host that ran a quarantined customer did not say why it waited

Bug Z74. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** It stayed `draining`, with nothing blocked, until its timeout.

**Cause.** Z73's fix looked only at customers of the host's own process, and not at those of its solos.

**Fix.** It looks at both.

**Test.** None in `tests/`: with scripted nodes the customer leaves the solo's list, and a test passed without the fix. The case was played again on real processes, and passed.

**Cost.** None.
