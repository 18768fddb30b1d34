"""A table from ASBRs that give each prefix a label of its own must fit the memory that docs/installing.md allows for
it.

That is 60 bytes a route. A route by two ASBRs counts four times, so these take 24 MB, and the limit is 64. With a label
for each prefix a route takes about 300 bytes, and the sandbox closes its session to a border.
"""

from contextlib import closing

import pytest
import speaker as bgp
from border_network import BORDERS, Network, vpn
from scripted_router import VPNV4, tagged, target
from test_asbr_routes import CORE_ASN, FIRST, OWN, SECOND, Asbr
from world import World, eventually

pytestmark = pytest.mark.long

PREFIXES, IN_AN_UPDATE, MEMORY_MB = 100_000, 200, 64


def offer_table(asbr: Asbr, first_label: int, step: int) -> None:
    for start in range(0, PREFIXES, IN_AN_UPDATE):
        listed = b"".join(tagged(f"{20 + (at >> 16)}.{at >> 8 & 255}.{at & 255}.0/24", 77, [first_label + step * at])
                          for at in range(start, start + IN_AN_UPDATE))
        update = bgp.update(bgp.encode_attributes({
            bgp.ORIGIN: b"\0", bgp.AS_PATH: bgp.segment([CORE_ASN]), bgp.EXTENDED_COMMUNITIES: target(1),
            bgp.MP_REACH: bgp.mp_reach(VPNV4, bytes(8) + bgp.packed(asbr.address), listed)}))
        for session in asbr.sessions:
            session.offer(start, update)


@pytest.mark.known_bug("QP6", r"assert sessions\(\) == whole")
@pytest.mark.parametrize("step", [1, 0], ids=["label_for_each_prefix", "control_one_label"])
def test_the_table_fits(world: World, step: int) -> None:
    with closing(Network(world)) as net:
        offer_table(Asbr(net, FIRST), 1000, step)
        offer_table(Asbr(net, SECOND), 500_000, step)
        acme = net.add("acme", OWN, vpn=vpn(1, external=True), neighbour={"export_policy": "none"},
                       limits={"memory_mb": MEMORY_MB}, expected_routes=4 * PREFIXES)
        acme.config["policies"].append({"name": "none", "terms": [{"action": "reject"}]})
        net.apply()

        def sessions() -> list[tuple[int, int]]:
            peers = net.site.peers("acme")
            return [(peers[border]["received"], peers[border]["resets"]) for border in BORDERS["ams"]]

        whole = [(2 * PREFIXES, 0)] * 2
        eventually(lambda: (now := sessions()) == whole or any(resets for _, resets in now))
        assert sessions() == whole, net.site.perch("show peers acme")
