"""An owner whose link damages datagrams is given up, like one whose link drops them."""

import re
import time

import pytest
from spread_site import comes_to_pass, machine_backbone, settled
from routers import Bird

pytestmark = pytest.mark.long

DAMAGE = "@th,320,16 set 0xdead"  # two bytes of the payload; the checksum is left as it was


def play(world, harm):
    network = machine_backbone(world, Bird)
    site = network.site
    link = network.add_customer("acme").add_router(65001)
    for machine in site.machines.values():
        machine.run("ethtool -K uplink tx off rx off")  # checksums are made and checked, as on a wire
        world.run(f"ethtool -K {machine.name} rx off")
    network.start()
    owner = settled(site, "acme")["owner"]
    network.assert_no_reset()

    world.run("nft -f -", stdin=f"""table bridge link {{ chain passing {{ type filter hook forward priority 0
        iifname "{owner}" udp dport 7400 numgen random mod 100 < 35 {harm}
        oifname "{owner}" udp dport 7400 numgen random mod 100 < 35 {harm}; }}; }}""")
    started = time.monotonic()
    is_left = comes_to_pass(lambda: site.customer("acme")["owner"] != owner, 40)

    print(time.monotonic() - started,
          site.machines[owner].run("nstat -asz UdpInCsumErrors UdpRcvbufErrors UdpInDatagrams"))
    print(site.perch("status", check=False), site.perch("show peers acme", check=False))
    print(link.router.run(f"ping -n -q -c 200 -i 0.02 -W 1 {link.ours['ipv4']}", check=False))
    print(re.findall(r"^perch_socket_overflows.*", world.run(
        f"curl -s --noproxy '*' --cacert site/{owner}/ca.pem https://{site.addresses[owner]}:7481/metrics"), re.M))
    assert is_left, f"{owner} still owns the customer"
    network.assert_no_reset()


def test_an_owner_is_left_if_a_third_of_its_datagrams_fail_their_checksum(world):
    play(world, DAMAGE)


def test_control_a_third_of_them_are_dropped(world):
    play(world, "drop")
