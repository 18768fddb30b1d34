# What goes to the reflectors, and what is kept from them

Topic: routes. Reflectors are sent only what Perch knows, within limits that no config can raise to where a reflector breaks. Routes of other VPNs are discarded.

## The problem

A sandbox passed on whatever RFC 4271 lets it, but for five attributes on a deny list. All customers share the
reflectors, and one UPDATE from one customer crashed them: GoBGP 3.10 with the extended community `0x800b000000000000`,
and FRR 8.4 with a one-byte ONLY_TO_CUSTOMER, or with attributes that just fitted our UPDATE and no longer fitted once
it had added its own.

In the other direction, GoBGP's route target constraint takes `origin:64500:2` for `target:64500:2`. So one customer
could have its routes sent to another's sandbox, which stored them as filtered, showed them, and counted them against
that customer's limit until the session to the reflector ended.

## Options

| | |
| --- | --- |
| A longer deny list | Not built. It holds the crashes that we know of today. |
| Parse all that reflectors parse | Not built. Tunnel encapsulation, BGP-LS, prefix SID and FlowSpec are large parsers for things that Perch does not do, and a value that is well formed to us can still crash another parser. |
| **An allow list, on export to reflectors** | Chosen. What Perch reads it encodes afresh, so it is well formed by construction. |
| The same on import | Not built. The customer's own routers would lose transitive attributes that harm nobody, and opening the filter would need a route refresh from them. |

An unknown part is removed and the route is sent, as a route without it still carries packets. A route over a limit is
not sent, since cutting a path breaks loop detection and cutting communities changes policy without a word. The filter
runs after the export policy, so an operator's typing cannot crash a reflector either.

## The defaults

`scripts/full-table --mrt FILE`, with the table of 2015 from the test data of RIPE NCC's bgpdump (577,700 prefixes):

| against BIRD 2.0.12 | same sandbox | across the backbone |
| --- | --- | --- |
| the same | 574,495 | 574,206 |
| differ only by the neighbour's route targets | 3,183 | 3,177 |
| AGGREGATOR of AS 0 removed; AS 0 in the path refused (RFC 7607) | 18; 4 | 18; 4 |
| **refused by the filter** | | **0** |
| **altered by the filter** | | **295** |

Of the 295, 290 lost extended communities and 5 lost attribute 20 or 21, both obsolete. The communities were of
multicast and layer 2 VPNs (165), of unassigned types (107), link bandwidth (9) and OSPF's experimental codes (9).

That table's longest path has 44 AS numbers and its largest attributes take 234 bytes. Large communities did not exist
yet, so the defaults of 128 and 2,048 leave a wide margin. We had no recent table to try.

## How far the config can open it

An escape that lets one customer crash a reflector would only move the fault into the config. So the filter can be
opened only to what reflectors treat as opaque, and `PERCH_INTEROP=full` runs all of that past the four daemons: 198
attribute types with five values each, 2,042 extended types with five values each, and the limits at their highest.

Two guesses were wrong, and that test showed both:

- We first allowed 3,072 bytes, leaving a quarter of the UPDATE free. BIRD keeps 1,024 bytes for prefixes, counts its
  ORIGINATOR_ID and CLUSTER_LIST against the rest, and did not pass on routes of 3,071. The most is now 3,000.
- We first allowed types up to 254, as IANA has not assigned them. BIRD passed on no route that had type 254. The range
  now ends at 240, below the numbers that RFC 8093 says vendors have used.

## Routes with no import target

They are discarded on arrival, and when the import targets change (RFC 4364, 4.3.2). Keeping them uncounted and unseen
would have spared a route refresh, but would let another customer fill this one's host.

A new import target now always sends a route refresh, with route target constraint too: a reflector that has sent a
route once, for a wrong reason or before a membership was withdrawn and renewed, owes us no second copy. A reflector
without route refresh is reset. The sandbox still spends the time to read what GoBGP wrongly sends. Removing every route
origin would end that, but customers use it to prevent loops, and nearly 5,000 routes of the table above carry one.
