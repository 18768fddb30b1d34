"""Two circuits have one link-local subnet, and one's neighbour is shut down. With no host, the gate ends the other's
BFD."""

import time
from contextlib import closing

import pytest
from backbone import ASN, Backbone
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

OURS, THEIRS = "169.254.0.1", "169.254.0.2"


@pytest.mark.known_bug("QC5", "BFD is up, the router has the route")
@pytest.mark.parametrize("spare", [THEIRS, "169.254.0.3"], ids=["same_address", "control_another_address"])
def test_bfd_outlasts_the_loss_of_both_hosts(world, spare):
    with closing(Backbone(world, Bird, hosts=2)) as net:
        site, acme = net.site, net.add_customer("acme")
        router = world.machine("router")
        for name, vni in ("main", 3001), ("spare", 3002):
            acme.config["circuits"].append(
                {"name": name, "vni": vni, "switches": [router.address], "addresses": [f"{OURS}/29"]})
        acme.config["neighbours"] += [
            {"address": THEIRS, "circuit": "main", "asn": 65001, "bfd": {},
             "import_policy": "all", "export_policy": "all"},
            {"address": spare, "circuit": "spare", "asn": 65002, "shutdown": True}]
        acme.config["static_routes"] = [{"prefix": "10.9.0.0/24"}]
        router.attach(3001, [f"{THEIRS}/29"], site.io_addresses)
        (router.folder / "bird.conf").write_text(f"""router id {router.address}; log stderr all; protocol device {{}}
            protocol bfd {{ interface "*" {{ interval 300 ms; multiplier 3; }}; }}
            protocol bgp perch {{ local {THEIRS} as 65001; neighbor {OURS} as {ASN}; interface "vx3001"; bfd on;
                connect delay time 1; graceful restart on; ipv4 {{ import all; export none; }}; }}""")
        router.start("bird", "bird -f -c bird.conf -s bird.ctl")
        net.start()

        def state():
            return (" Up " in router.run("birdc -s bird.ctl show bfd sessions", check=False),
                    "10.9.0.0/24" in router.run("birdc -s bird.ctl show route", check=False))

        eventually(lambda: state() == (True, True) and site.customer("acme")["protected"])
        time.sleep(2)
        site.kill(*site.names("host"))
        time.sleep(6)
        assert state() == (True, True), "(BFD is up, the router has the route)"
