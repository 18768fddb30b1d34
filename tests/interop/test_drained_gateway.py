"""An Internet gateway is drained as docs/internet.md says: it withdraws its default routes."""

from contextlib import closing

from backbone import Backbone
from routers import Bird
from test_internet_access import DEFAULTS, TABLE, attach
from world import eventually

FLOWS = 24


def add_customer(net, name, network):
    prefix, addresses = f"{network}.0/24", [f"{network}.{host}" for host in range(1, FLOWS + 1)]
    link = attach(net, name, 65001, [prefix], addresses, internet="full", public_prefixes=[prefix])
    net.apply()
    link.router.serve(65001, [link.session], link.theirs, link.routes)
    eventually(lambda: net.site.perch(f"show routes {name}").count(TABLE[0]) == 4)  # two gateways, two borders
    pings = "".join(f"ping -c 1 -W 1 -I {address} 8.8.8.8 & " for address in addresses) + "wait"
    return lambda: link.router.run(pings).count(" 1 received") == FLOWS


def test_a_drained_gateway_gets_no_traffic_from_a_sandbox_that_starts_later(world):
    with closing(Backbone(world, Bird, hosts=4)) as net:
        targets = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}
        net.site_config = {"reflectors": [], "borders": {"internet_targets": targets}}
        north, south = (attach(net, name, 3356, TABLE + DEFAULTS, ["8.8.8.8"], internet="gateway")
                        for name in ("north", "south"))
        for link in north, south:
            link.router.serve(3356, [link.session], link.theirs, link.routes)

        def avoids_south(pings_are_answered):
            before = south.router.run("nstat -asz IcmpInEchos")
            eventually(pings_are_answered)
            return south.router.run("nstat -asz IcmpInEchos") == before

        early = add_customer(net, "early", "203.0.113")
        eventually(lambda: not avoids_south(early))
        south.router.withdraw(*DEFAULTS)
        eventually(lambda: avoids_south(early))
        late = add_customer(net, "late", "198.51.100")
        eventually(late)
        assert avoids_south(late), "the drained gateway gets traffic"
