# Room for a border

Topic: controllers. Hosts report each sandbox's CPU time. A border's hosts are kept half idle and keep twice its memory free, and customers leave them for that.

## The problem

Placement went by memory, packets and sessions. A border forwards no packet and has no neighbour in its config, so it counted as the lightest of customers.
In `full-site` it took half a core, beside 160 seats that took a third. Its copies then caught up at 2.2 times real time, which was 8 s of an 18 s drain.
Nothing kept room for it to [grow](bugs/border-outgrows-its-host.md) or to [be copied](bugs/busy-border-gets-no-shadow.md), and a patch did not copy it ahead.

## The options

| option | |
| --- | --- |
| No customer beside a border, in a site of 12 hosts or more | It took the worst route delay from 11 s to 84 ms in one trial. But four pairs would take 16 hosts, however little they do. |
| Go by nominal `Cost`, which is the same on every host | It is a third to a fifth of the real time, and has nothing for segments and timers. |
| Go by the time that passes while a host works for a sandbox | That includes its waits for a core. It also needs a reading of the clock for each sandbox, which failed two tests whose clock costs 2 ms to read. |
| **The thread's CPU time, for each sandbox** | Chosen. It is one more term in placement's sum of squares. The simulator has no such clock, so only the controller's own tests have figures. |
| Reserve all of `borders.memory_mb` | Hosts with less than that would have no customers at all beside a border of 1 MB. |
| **Reserve twice what the border has, as a preference** | Chosen. A stored site whose hosts are too small for that goes on as before. |

Customers leave only after 15 s of too little CPU time, as a cold start or a burst of routes takes a whole core for a while. They leave at once for memory.
They do not leave while a border is on its way in, as their copies would take the very time that it needs. But none is sent there from then on.

## What it costs

After a long cold start the borders' hosts have few customers, and only a refill brings them back. A border's copy that is made ahead takes a third host's time until its wave comes.
