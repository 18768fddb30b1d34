"""An office's main router withdraws its LAN, or is switched off, while the hosts reboot. The backup must take over,
though the customer has a third neighbour whose session has never been up."""

import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import Stream, add_router, wait_until_protected
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long

LAN = "10.1.0.0/16"


def dark_s(world, idle, fault):
    with closing(Network(world)) as net:
        site, west = net.site, net.add("acme", "10.2.0.0/16")
        main, backup = add_router(net, west, LAN), add_router(net, west, asn=65101)
        backup.router.offer(LAN, plain_update([LAN], [65101] * 3, backup.theirs))
        if idle == "multihop":
            west.config["static_routes"] = [{"prefix": "10.9.9.9/32", "via": [west.theirs["ipv4"]]}]
            west.config["neighbours"].append(west.neighbour | {
                "address": "10.9.9.9", "multihop": 3, "local_address": west.ours["ipv4"]})
        elif idle == "same circuit":  # it answers ARP, and runs no BGP
            other = world.machine("idle")
            other.attach(main.vni, [main.theirs["ipv4"] + "0/24"], site.io_addresses)
            west.config["circuits"][1]["switches"].append(other.address)
            west.config["neighbours"].append(main.neighbour | {"address": main.theirs["ipv4"] + "0"})
        net.apply()
        stream = Stream(west.router.machine, "10.2.0.1", main.router.machine, "10.1.0.1")
        stream.also_receive_at(backup.router.machine)
        eventually(lambda: stream.works() and main.router.established and backup.router.established)
        wait_until_protected(site)
        time.sleep(2)
        site.kill(*site.names("host"))
        main.router.machine.run("ip address delete 10.1.0.1/32 dev lo")
        if fault == "withdraws":
            main.router.retract(LAN)
        else:
            main.router.machine.run(f"ip address flush dev vx{main.vni}")
        began = time.monotonic()
        for host in site.names("host"):
            site.start(host)
        eventually(lambda: bool(backup.router.events("up", since=began)))
        began = time.monotonic()
        eventually(stream.works, 100)
        print(f"seen: {idle}, {fault}: dark for {time.monotonic() - began:.1f} s after the backup's session was up")
        return time.monotonic() - began


@pytest.mark.parametrize("idle, fault", [("multihop", "withdraws"), ("same circuit", "is off")])
def test_the_backup_takes_over(world, idle, fault):
    assert dark_s(world, idle, fault) < 15


@pytest.mark.parametrize("fault", ["withdraws", "is off"])
def test_control_with_no_idle_neighbour(world, fault):
    assert dark_s(world, None, fault) < 15
