"""The site's Internet targets are renumbered, and a stranger is given the old target of the customers' public
routes."""

import json
import time
from contextlib import closing

from api_requests import run_perch
from partitions import TARGETS, cut_from_controller, start_routers, with_borders
from routers import Route
from world import eventually

PUBLIC, SEATS = "203.0.113.0/25", ("owner", "shadow", "gate", "standby")


def renumber(world, cuts):
    with closing(with_borders(world, {"internet_targets": TARGETS}, hosts=5, io_nodes=4)) as net:
        site = net.site
        net.add_customer("bank", vpn={}, internet="default",
                         public_prefixes=[PUBLIC]).add_router(65001, [Route(PUBLIC)])
        florist = net.add_customer("florist", vpn={})
        shop = florist.add_router(65002)
        net.apply()
        start_routers(net)
        eventually(lambda: all(each["established"] == 3 and each["protected"]
                               for each in site.json("get customers")["customers"]))
        banks_nodes = {site.customer("bank")[seat] for seat in SEATS}
        for seat, role in (("owner", "host"), ("gate", "io")):
            if site.customer("florist")[seat] in banks_nodes:
                site.perch(f"move florist --to {min(set(site.names(role)) - banks_nodes)}")
        if cuts:
            cut_from_controller(site, {site.customer("bank")[seat] for seat in SEATS})
            time.sleep(5)

        config = site.json("get site")["config"]
        config["borders"]["internet_targets"]["customers"] = "64500:913"
        site.perch("apply -f -", stdin=json.dumps({"site": config}))
        florist.config["vpn"] = {"import_targets": [TARGETS["customers"]], "export_targets": [TARGETS["customers"]]}
        if run_perch(site, "apply -f -", json.dumps({"customers": [florist.config]})).returncode != 0:
            return  # the target is held
        time.sleep(15)
        assert shop.router.prefixes() == set()


def test_a_stranger_gets_no_route_by_a_former_internet_target(world):
    renumber(world, cuts=True)


def test_control_with_no_cut(world):
    renumber(world, cuts=False)
