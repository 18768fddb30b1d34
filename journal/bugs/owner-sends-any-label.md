# An owner's stolen key could send packets under another customer's label

Bug C3. Fixed. Effect: isolation.

**Found by** a review.

**How it showed.** With the key of one customer's owner, a packet left for the backbone with the address and the label of another customer's sandbox, which delivered it.

**Cause.** The gate checks the source of a packet on the core circuit, but has no routes by which to check its destination or label. The receiver checked only the label.

**Tried.** This was once given up, on the argument that RFC 4364 lets a PE send to a VRF that has no route back to it. That is true only of one-way VPNs, which can be named in the config.

**Fix.** The receiver accepts tunnels only from [known PEs](../known-pes.md), and the gate lets the thief use no address but its own sandbox's. The thief could still become known, by announcing a route with
the victim's target. So `perch reflector-config` holds each client to the targets that its config exports, or adds in a policy.

| daemon | a foreign target | how |
| --- | --- | --- |
| BIRD 2.0.12 | is removed | a loop over the communities |
| OpenBGPD 7.7 | is removed | The client's own are noted in large communities, all are removed, and those are put back. A client that exports a target such as `64500L:7`, which has no notation there, is not filtered. |
| FRR 8.4 | costs the route | one pattern for the whole list. `set extcommunity none` would take the site of origin and the sandbox's marks too. |
| GoBGP 3.10 | costs the route | Its patterns have no negation, so the complement of the client's targets is written out as a tree. |

To remove the target is better, as an operator who adds one and forgets the reflectors loses nothing. Where that cannot be done cleanly, an outage was preferred to a route without its marks.

**Test.** `test_an_owner_cannot_use_another_customers_label_on_the_backbone` in `tests/security/test_nodes.py`. It used to ask that the packet never reach the core. Now the packet must reach the victim's
sandbox, be counted there, and reach none of its hosts. Also `tests/cli/test_reflector_config.py`, and `test_a_target_that_the_reflector_was_not_told_of_reaches_no_vpn` in `tests/interop/test_reflectors.py`.

**Cost.** Reflectors must be told of a new export target, FRR and GoBGP before it is applied. Another vendor's PE that does not check its tunnels' sources still takes any label (RFC 4364, section 13.1).
