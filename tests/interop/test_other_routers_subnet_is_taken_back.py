"""A LAN has two sandboxes as its routers, which advertise one subnet. One of them is taken out of service."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def check_host_after(world, change):
    with closing(Backbone(world, Bird)) as net:
        old, new = net.add_customer("old"), net.add_customer("new")
        host = Host(net, old, 1)
        host.circuit["router_advertisements"] = {"dns_servers": ["fd09::53"]}
        new.config["circuits"].append(host.circuit | {"vni": 2999, "addresses": ["fd01:1::3/64"]})
        host.machine.attach(2999, ["10.9.9.9/24"], net.site.io_addresses)
        host.run("ip link add lan type bridge mcast_snooping 0; ip link set lan up")
        for device in (host.device, "vx2999"):
            host.run(f"ip address flush {device}; ip -6 route flush dev {device}; ip link set {device} master lan; "
                     f"bridge link set dev {device} isolated on")
        net.start()

        def routers():
            return host.run("ip -6 route show default dev lan").count("via")

        def state():
            return {"preferred": bool(host.run("ip -6 -o address show dev lan to fd01:1::/64 dynamic -deprecated")),
                    "on_link": bool(host.run("ip -6 route show fd01:1::/64 dev lan"))}

        eventually(lambda: routers() == 2 and all(state().values()))
        time.sleep(12)  # the quick first advertisements end
        change(old, host.circuit)
        net.apply()
        eventually(lambda: routers() == 1)
        time.sleep(20)
        print(host.run("ip -6 address show dev lan; ip -6 route"))
        assert state() == {"preferred": True, "on_link": True}


def test_the_subnet_stays_when_one_routers_circuit_is_shut_down(world):
    check_host_after(world, lambda customer, circuit: circuit.update(shutdown=True))


def test_control_the_subnet_stays_when_one_router_ceases_to_advertise(world):
    check_host_after(world, lambda customer, circuit: circuit.pop("router_advertisements"))
