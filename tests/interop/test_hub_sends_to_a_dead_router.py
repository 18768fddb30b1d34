"""An office's main router is switched off while the hosts reboot. Its backup must take over, though the customer has
many offices, and a multihop neighbour whose session is down."""

import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import Stream, add_router, wait_until_protected
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long

LAN = "10.200.0.0/16"


@pytest.mark.known_bug("QL3", r"packets went to the dead router for \d+ s")
@pytest.mark.parametrize("offices", [70, 60], ids=["70_offices", "control_60_offices"])
def test_the_backup_takes_over(world, offices):
    with closing(Network(world)) as net:
        site, west = net.site, net.add("hub", "10.201.0.0/16")
        for _ in range(offices - 3):
            add_router(net, west)
        main, backup = add_router(net, west, LAN), add_router(net, west, asn=65101)
        backup.router.offer(LAN, plain_update([LAN], [65101] * 3, backup.theirs))
        west.config["static_routes"] = [{"prefix": "10.202.9.9/32", "via": [west.theirs["ipv4"]]}]
        west.config["neighbours"].append(
            west.neighbour | {"address": "10.202.9.9", "multihop": 3, "local_address": west.ours["ipv4"]})
        net.apply()
        stream = Stream(west.router.machine, "10.201.0.1", main.router.machine, "10.200.0.1")
        stream.also_receive_at(backup.router.machine)
        eventually(lambda: stream.works() and all(router.established for router in net.routers))
        wait_until_protected(site)
        time.sleep(2)

        lost_at = time.monotonic()
        site.kill(*site.names("host"))
        main.router.machine.run(f"ip address delete 10.200.0.1/32 dev lo; ip address flush dev vx{main.vni}")
        for host in site.names("host"):
            site.start(host)
        eventually(lambda: all(router.events("up", since=lost_at)
                               for router in net.routers if router is not main.router))
        began = time.monotonic()
        eventually(stream.works, 100)
        dark_s = time.monotonic() - began
        print(f"seen: {offices} offices: dark for {dark_s:.1f} s after the other sessions were up")
        assert dark_s < 15, f"packets went to the dead router for {dark_s:.0f} s"
