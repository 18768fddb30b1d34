# A node asks for a dead router once for all its sandboxes

Topic: failures. A gate lets out about one ARP request a second for a core router that answers none, however many of its sandboxes ask.

## The problem

Each sandbox resolves the core's routers for itself. For a dead one it broadcasts every second at first, and then every 4 s. With 7,000 customers that is 1,750 to 7,000 broadcasts a second, to every core switch, and so to the CPU of every router that is still alive. A Juniper's default limit is 500.

## Options

| | |
| --- | --- |
| Slower retries in the sandbox | The load still grows with the site, and every sandbox finds the router's return later. |
| The gate answers for the core's routers, as an EVPN leaf does (RFC 9161). | It would also end the refreshes, one in 9 s from each sandbox. But those keep the router's and the switch's entries for the sandbox alive, and a sandbox takes the answer as proof that it is not cut off. Argued only. |
| **The gate paces requests for a router that answers none.** | The sandbox and its journal do not change. Any reply, to a sandbox or to a probe, ends the pacing. Borders are exempt. |

With 100 sandboxes on two gates, at most 50 broadcasts leave in the 15 s for which a reflector is away (`tests/sim/core_path_test.cc`). By their timers the sandboxes send over ten each.

## What was left alone

Reconnecting needs no pacing by the node: each sandbox backs off to 5 s, so they return spread over that time. A switch that comes back is prompted only for the customers whose gate changed while it was away.

## What it costs

A sandbox whose request was dropped just before the router's return has its answer up to 4 s later. It keeps the last MAC address meanwhile, so its sessions do not wait for that.
