# Sandboxes reach the borders through the gateways

Topic: routes. A sandbox's sessions to its site's two borders cross the core circuit as its packets do, signed with TCP-MD5. The controller makes the borders from the site's config, and treats them as customers in all but name.

**Problem.** With [a PE for each customer](a-pe-for-each-customer.md), an outside reflector needs a session and a filter for each one, so a site got two reflectors of its own. That adds sessions which lie wholly inside the site. Promise 5 says that a customer whose gate, owner and peers reach each other goes on routing. With direct peering that needs no other node. It must not come to need one now.

## The way between a sandbox and a border

| option | verdict |
| --- | --- |
| A learning bridge between the gates, over the fabric | The first attempt, in `experiments/first_attempts`. A partition between I/O nodes reset these sessions, and a sandbox that was cut off from both borders was withdrawn though its packets still flowed. Every I/O node also had to watch every other. |
| The bridge, and the core circuit when that fails | As strong as direct peering, but it has two ways, a judgment of when to change, and a second way that is hardly ever used. Not built. |
| To the border's MAC, through the core's switch | A VTEP does not send a frame back into the tunnels that it came from. Not built. |
| **Through a gateway, always** | Packets between two sandboxes already go that way. It is 50 lines, and adds nothing to the fabric. |

The last has a gain that we did not look for. Over the fabric, a sandbox whose gate had lost the core would keep its sessions, and so go on drawing traffic that cannot arrive. Now the session and the packets share their fate. A sandbox's two sessions take different gateways where there are two.

**What it costs.** A site with borders needs a gateway, even a lone one. Each route crosses it once for each border. And anybody on the core can now send a border a SYN from a sandbox's address, so these sessions are signed. The controller draws one password for the site. A key for each customer would gain little, since a host that holds a border must have them all. TCP-MD5 was there already, and the gates' own tags would have needed a new encapsulation.

**What is left.** The borders are themselves sandboxes. A partition that parts the gates of both from all their hosts, and leaves no majority of the controllers to start them elsewhere, is like the loss of both reflectors.

## The gate's policer

A gate polices segments of no known session at a quarter of the limit, and an owner lists its sessions to the gate whenever one changes. For 5,000 clients that list has 20 kB, and a cold start would send it 5,000 times. So a gate learns a border's sessions from the segments with data that the border sends, which only a signed connection earns.

## Borders in the controller

They are records like customers', so copies, handovers, fences, drains and quarantine needed no code. They are kept out of the index by name, so every list and count of customers leaves them out without knowing of them. Their names have a colon, which no stored customer's can. They follow from the site's config alone, so history and rollbacks hold nothing of them; a backup has their two ids, by which a restore takes over the running ones.

Keeping them apart ranks below racks in placement: one border with both copies in one rack is worse than two that share a host. An unprotected border waits for nobody, and otherwise they move in turn.

A site gets borders when its config is applied, if it names gateways and no `reflectors`. We did not make that the meaning of a stored site, because an upgrade would then start sessions that nobody asked for.
Nor does a site without gateways get any, as they could not be reached and it would be `degraded`; nor one whose customers have their addresses or fill its pool. A backup or a rollback brings back what was stored.
The first release let an empty site change its number and its core, so borders are then made anew.

## Whose routes a reflector gets

One full site has about as many routes as BIRD can reflect, so by default a reflector gets only the customers with `vpn.external`. A small site that is joined to others through its reflectors would lose its VPNs by that default when it changes over. Hence `vpns: all` on the peer, and both kinds of session at once meanwhile.

## At full size

`site_behind_bird`, run once, on a machine that was shared with a load of 75: 2,500 customers, of which six announce 840,000 routes each, behind two BIRDs that each peer with both borders.

| | |
| --- | --- |
| until both BIRDs have every route from both borders | 57 s |
| one BIRD, given the same routes by two clients, half from each | 19 s |
| `perch patch` of 8 hosts and 3 I/O nodes | 40 s, with no reset and no update at either BIRD |

That run was before [the borders were strengthened](borders-and-the-120-seconds.md) and [given more of their hosts](a-borders-share-of-its-host.md). [Later runs](benchmarks-of-release-0-2.md) gave 3.1 and 3.3.

Each BIRD takes in twice the paths of the yardstick, so 2 of that ratio of 3.0 is the price of the second border.

Borders cost memory: four more copies of every route. `nearly-full` fills its hosts to 97% without them, so with them its drain is blocked, for want of 63 MB for a border's shadow.

## In the lab

The first attempt asked the borders how often their clients had been reset, and guessed a sandbox's silence from its ARP. Now that the sessions cross the lab's gateways, it sees both on the wire, as it does for every other session.

## Wrong guesses

- The printed BIRD config first exported nothing to the borders: `export none` is its default, and each sandbox's filter had hidden that. The tests that looked only at what the reflector received passed. The one that follows the guide did not.
- Leaving the borders out of the index by name also left them out of the loop that passes on a change of the site. The test that changes a site from reflectors to borders found it.
- FRR 8.4 chooses single-hop BFD for any neighbour on a connected subnet, even if the session runs from its loopback, and then listens on `lo`. The guide says so.
