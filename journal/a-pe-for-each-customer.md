# Each sandbox is a PE of its own

Topic: routes. Each sandbox is a PE with an address of its own, so a move tells the backbone nothing. Reflectors pay with a session for each.

This entry was written afterwards. Only the chosen design was built, and it was there from the first commits. The case
against the others is an argument, and no trial stands behind it.

## The problem

The backbone must learn each customer's routes, and where to send its packets. If a route's next hop names a host, every
move changes the next hop of every route. Draining a host with 10 million routes would then send 10 million updates to
each reflector, and on to every other PE of those VPNs.

## Options

| option | why not |
| --- | --- |
| Each host is a PE, with a VRF for each customer | That is the problem above. The backbone's convergence would also be part of every move. |
| The site is one PE, with one speaker toward the reflectors | Moves are hidden, and a reflector has one session for the site. But that speaker holds every customer's routes, 26 million in a site of the target's size. It is one fate for all, and needs patching too. |
| **Each sandbox is a PE, with an address, MAC, RD and label that never change** | Chosen. Its sessions to the reflectors move with it, like any others, so there is nothing to tell the backbone. |

## What it gave

The drain of 150 customers sends the backbone [no update at all](performance-runs.md#the-drain), where moving one
BIRD with a full table sent 899,000. A crash with a shadow in step sends none either, against [19.6
million](standing-shadows.md#what-they-buy) without shadows.

## What it costs

- **A reflector has a session for each customer,** 2,500 in a full site. That has been run only against the lab's
  reflectors, which are [split among threads](lab-model.md#options). Real daemons have been reflectors for a few
  sandboxes only.
- **A reflector must send each sandbox only its own route targets.** Of the four daemons that we tried, only GoBGP has
  route target constraint (RFC 4684). The others need a filter for each client, which `perch reflector-config` prints,
  and which must be printed again when customers change.
- **Each customer takes an address of the core subnet,** and sites' pools [must not overlap](one-fleet.md#collisions).

## What we had overlooked

A route between two sandboxes passes a reflector even within one site, and three of the daemons drop a path that holds
their own AS. So `allowas_in` [stopped at the reflector](real-daemons.md#what-was-wrong-in-perch) until the printed
config turned that check off. With GoBGP it still does.
