# Lost sessions in a drain

Topic: operating. A drain waits 10 s for lost sessions, and then ends and names the customers.

A drain crashed a customer's owner and its shadow, a replacement started from config, and `perch drain` printed "safe to
switch off". By its own rule it was right: the host held nothing, and the customer was served and protected. Nobody had
asked about the sessions.

The leader already hears how many sessions each owner has established. The difficulty is that it cannot tell a session
that the drain broke from one whose router was switched off: both end with the hold timer. These options were argued,
not measured.

| option | verdict |
| --- | --- |
| Block the drain until the sessions are back | Any customer could stop all patching by switching off one router. |
| Wait until every moved session has heard its peer again | That is proof, but it adds a keepalive interval (3 to 60 s) to every drain, which otherwise takes seconds. |
| Count resets | A replacement that starts from config has none, and that was the very case. |
| **Compare established sessions with the drain's start, wait 10 s, then end and name the customers** | Costs nothing when all is well, and at most 10 s for a node whatever customers do. |

The 10 s run once, from when the node is otherwise done, so a router that flaps cannot renew them. A customer has lost
sessions only if it has both fewer established and more that are down. Adding or removing a neighbour changes just one
of the two.

The API's state is then `done`, with `lost_sessions`. `perch drain` exits 1 and never says "safe to switch off"; with
`--allow-lost-sessions` it exits 0. `perch patch` already had a budget of resets to put down to customers, and goes by it.

## What it does not see

- A session that is doomed but whose hold timer has not run out when the drain ends. The known way to cause that, a
  move to an I/O node that cannot hear the switches, is prevented by testing its paths first.
- What fell under an earlier leader. The counts are not stored, so a new leader starts from what it finds.
- One session that falls while another comes up.
