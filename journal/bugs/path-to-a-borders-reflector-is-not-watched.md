# A drain could cut the borders off from their reflector, and say "safe to switch off"

Bug PC1. Fixed. Effect: drain.

**Found by** an independent check of the promises, PC1.

**How it showed.** A reflector was behind a core switch of its own. When a border's gate lost its path to that switch, nothing moved, and the session stayed down.
A drain put both borders on I/O nodes that had no such path.

**Cause.** The routers that are probed on the core were the gateways and `site.reflectors`. With borders, the reflectors are in `borders.peers` instead.

**Fix.** Those are probed too, unless they are another site's borders, which move between I/O nodes. A BMP collector is left out: no customer's route or packet depends on it.

**Test.** `Switches.TheBordersPeersAreProbedIfTheyAreOnTheCore`, and `tests/interop/test_path_to_a_borders_reflector_is_not_watched.py`.

**Cost.** Such reflectors now get the ARP probes that they get with direct peering.
