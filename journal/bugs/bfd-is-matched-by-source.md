# A working static route is withdrawn when its router's BFD changes its source address

Bug PX4. Fixed. Effect: routing.

**Found by** an independent test that followed other routers' public bug reports, PX4.

**How it showed.** FRR's machine gained a second IPv6 address, and Linux sent BFD from that. The session went down for good.

**Cause.** The sandbox and the gate's policers knew a session by the neighbour's address. RFC 5880, 6.3, has the discriminator alone select it.

**Fix.** Both go by the discriminator. A single-hop session still takes packets only from its own circuit, and with a TTL of 255.

**Test.** `BfdOnTheWire.IsKnownByItsDiscriminatorFromAnySourceOnTheCircuit`; `StrangersFlood` in `tests/sim`; `tests/interop/test_bfd_source_address_changes.py`.
