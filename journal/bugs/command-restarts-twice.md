# A command that restarts `perchd` and then reboots makes a patch take two controllers down together

Bug PT2. Fixed. Effect: drain.

**Found by** an independent test of patching, PT2.

**How it showed.** The command restarted `perchd`, asked for a reboot 8 s later, and exited. The patch went on to the next controller at once, and the site lost its leader.

**Cause.** The patch took any new process for the return of its node (`cli/operating/patch.cc`).

**Fix.** If a controller is already back when its command has ended, the patch watches it for 10 s. If it goes away in that time, the patch waits for its second return.
A controller that was seen to restart after its command was not watched, which left [VF3](command-exits-right-after-a-restart.md).

**What no design can do.** Until the reboot begins, such a command looks just like one that only restarts `perchd`. So some timer is needed, and a reboot that is put off for longer
(`shutdown -r +1`) is still missed. [The manual](../../docs/patching.md#whole-sites) says so. Hosts and I/O nodes are not watched: one that reboots late drains itself on SIGTERM, and the patch stops.

**Test.** `tests/interop/test_command_restarts_twice.py`.

**Cost.** 10 s for each controller, if the command waits for its node to return.
