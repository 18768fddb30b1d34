# A command that restarts `perchd` and then reboots makes a patch take two controllers down together

Bug PT2. Open. Effect: drain.

**Found by** an independent test of patching, PT2.

**How it showed.** The command restarted `perchd`, asked for a reboot 8 s later, and exited. The patch went on to the next controller at once, and the site lost its leader.

**Cause.** The patch takes any new process for the return of its node (`cli/operating/patch.cc`). It cannot tell such a command from one that only restarts `perchd`, so a fix needs the operator to say that a reboot is to come.

**Until it is fixed.** Use a command that restarts `perchd` exactly once. If it reboots, keep `needrestart` and the like from restarting `perchd` before.

**Test.** `tests/interop/test_command_restarts_twice.py`. No fix has been tried.
