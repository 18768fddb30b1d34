"""Two customers in one VNI, with BIRD and FRR as their routers, behind a switch that tags their frames."""

import signal
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import FAMILIES, Ping
from routers import Bird, Frr, Route
from trunk import Trunk
from world import REAL_ROOT, World, eventually

pytestmark = pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")

VNI = 500
TAGS = {"acme": [{"vlan": 7}, {"vlan": 9, "inner_vlan": 20, "vlan_protocol": "dot1ad"}],
        "zenith": [{"vlan": 9, "inner_vlan": 7, "vlan_protocol": "dot1ad"}, {"vlan": 8, "inner_vlan": 20}]}


@pytest.fixture(scope="module", params=[("gate", "xdp"), ("gate", "tc"), ("host", "udp")], ids="-".join)
def backbone(request, tmp_path_factory):
    forwarding, fast_path = request.param
    with closing(World(tmp_path_factory.mktemp("vlans"))) as world, \
            closing(Backbone(world, Bird, io_apart=True, fast_path=fast_path)) as backbone:
        backbone.site_config["forwarding"] = forwarding
        trunk = Trunk(backbone, VNI)
        for number, (name, circuits) in enumerate(TAGS.items()):
            targets = [f"64500:{10 + number}"]
            customer = backbone.add_customer(name, vpn={"import_targets": targets, "export_targets": targets})
            for side, (daemon, tags) in enumerate(zip((Bird, Frr), circuits)):
                link = customer.add_router(65001 + side, [Route(f"172.{16 + number}.{side}.0/24")], FAMILIES[side],
                                           daemon=daemon)
                trunk.take_over(link, customer.config["circuits"][-1], **tags)
        backbone.start()
        yield backbone


def wait_until_well(backbone):
    def is_protected(name):
        customer = backbone.site.customer(name)
        return bool(customer["protected"] and customer.get("standby"))

    for customer in backbone.customers:
        near, far = customer.links
        eventually(lambda: is_protected(customer.name) and all(map(near.reaches, far.theirs.values())))


def test_each_customer_has_its_own_routes_and_full_packets_and_reaches_no_other(backbone):
    wait_until_well(backbone)
    for number, customer in enumerate(backbone.customers):
        near, far = customer.links
        eventually(lambda: far.router.prefixes() == {f"172.{16 + number}.0.0/24"})
        near.router.run(f"ping -n -c 1 -w 30 -M do -s 1472 {far.theirs['ipv4']}")
        assert not near.reaches(backbone.customers[1 - number].links[0].theirs["ipv4"])


def test_trace_circuits_and_capture_show_the_tags(backbone):
    wait_until_well(backbone)
    site, world, (near, far) = backbone.site, backbone.world, backbone.customers[0].links
    traced = site.perch(f"trace acme {near.theirs['ipv4']} {far.theirs['ipv4']}")
    assert "VNI 500 VLAN 7\n" in traced and "VNI 500 VLAN 9.20 (dot1ad)" in traced

    def counted():
        rows = site.json("show circuits acme")["circuits"]
        return {(row["vlan"], row.get("inner_vlan")) for row in rows if row["vni"] == VNI and row["sent_packets"]}

    eventually(lambda: counted() == {(7, None), (9, 20)})

    def captured():
        near.reaches(far.theirs["ipv4"])
        fields = "-T fields -e frame.interface_name -e ieee8021ad.id -e vlan.id"
        return set(world.run(f"tshark -n -r tagged.pcapng -Y icmp {fields}", check=False).splitlines())

    capture = world.start("capture", f"perch --config {site.folder}/admin.yaml capture acme -w tagged.pcapng")
    eventually(lambda: captured() == {"acme0\t\t7", "acme1\t9\t20"})
    capture.signal(signal.SIGINT)
    capture.wait()


def test_drains_lose_nothing_and_crashes_reset_nothing(backbone):
    site = backbone.site
    wait_until_well(backbone)
    pings = [Ping(customer.links[0].router.machine, customer.links[1].theirs[family], interval_s=0.02)
             for customer, family in zip(backbone.customers, FAMILIES)]
    for part in ("owner", "gate"):
        node = site.customer("acme")[part]
        site.perch(f"drain {node}")
        assert site.customer("acme")[part] != node
        site.perch(f"undrain {node}")
    for ping in pings:
        ping.stop()
    for part in ("owner", "gate"):
        wait_until_well(backbone)
        node = site.customer("acme")[part]
        site.kill(node)
        eventually(lambda: site.customer("acme")[part] != node)
        site.start(node)
    wait_until_well(backbone)
    backbone.assert_no_reset()
