# Routes across an ASBR

Topic: routes. Inside a site, each ASBR's routes have RDs of their own. So a sandbox has every ASBR's path from both borders, and its gate has a backup for each route.

**Problem.** Perch reached other PEs only by MPLS in UDP. Against a real MPLS router, the documented cut-over lost 122 of 122 pings while the status said healthy.
A prototype of option B worked, but eBGP dropped local preference and the tenants' marks, and a sandbox saw one ASBR for each RD.

## The second ASBR's path

None of the options that lost was built; they lost on paper.

| option | |
| --- | --- |
| Wait for the border to send the other's routes | At 3.4 µs a route, half of `drain-150`'s 4.5 million take 7 s, before any sandbox has worked on them. |
| One ASBR for each border | The loss of a border would be the loss of an ASBR. |
| Each border prefers another ASBR | The two copies then differ for good. Rules 1 to 8 would hold one back under churn, and a worse path would never be sent. |
| ADD-PATH | It changes the border's tables, the pair's rules and the sandbox's names for paths. |
| **The ASBR in the RD** | Chosen. An RD's type needs 2 of its 16 bits. It is a path identifier that every layer already carries, and both borders' copies are equal, so no rule and no model changed. It costs four paths for a route in place of two. |

A border's notice then tells each sandbox which ASBR is lost, ahead of the withdrawals. That marks one neighbour at the gate, whatever the size of the table.
The first plan had the sandbox define its groups anew, which is as slow as the routes are many if an ASBR gives a label to each prefix.

## Strangers

An unmarked route is taken for a foreign PE's, and passes for any tenant. So `targets` is required, and only `external` customers import by it. An optional list would have opened every
external VPN, and the Internet's targets, to another AS with one line. The tenant's mark crosses in the form that reflectors' notes already had, so the sandbox needed no code for it.

RT constraint is not offered. A site's memberships would name its private targets too.

## What is known to work

A session says nothing of whether the port takes labels, which is the usual mistake. Counting the labelled frames that arrive would tell nothing before a cut-over.
A ping under label 0 does, and needs no VPN. It does not show that the ASBR has installed any route.

Wrong guess: that an ASBR sends only routes with its own next hop. FRR sends the site's own back unchanged, so loops are dropped before the next hop is judged.

## At full size

The question for 32 cores: does `drain-150` pass with four paths for each route, and does the loss of an ASBR cost under 1.5 s with its tables?

One run each, on 32 cores with 1% and 3% stolen, at 480,000 packets a second and 10 million routes. Both passed.

| scenario | packets lost | longest gap | resets | |
| --- | --- | --- | --- | --- |
| `drain-150-asbrs` | 0 of 20.3 million | none; a stall of 48 ms | 0 | The drain took 2.97 s, and told the ASBRs nothing. The start took 85 s. |
| `asbr-lost` | 105,265 of 28.6 million | 845 ms | 8, of the lost ASBR | Customers' routers were told nothing. |

Packets recover long before routes do. While the lost ASBR's routes went and came back, route changes took 6.6 s at the 99th percentile and 37 s at worst, against 90 ms and 255 ms in the drain.
