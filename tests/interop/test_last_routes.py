"""The routes that a gate keeps from before the loss of both hosts, as Linux hosts find them."""

import json
import signal
import time
from contextlib import closing

import pytest
from backbone import Backbone
from cells import full_form_only
from hosts import FAMILIES, Host
from routers import Bird
from world import eventually

OLD, NEW = "10.60.0.1", "10.61.0.1"


@pytest.mark.parametrize("removed", ["static_route", "import_target"])
def test_a_route_that_the_config_lost_during_an_outage_stops_forwarding(world, removed):
    with closing(Backbone(world, Bird, hold_s=90, hosts=2)) as backbone:
        site = backbone.site
        acme, partner = (backbone.add_customer(name, advertise_connected=True) for name in ("acme", "partner"))
        west, east, far = Host(backbone, acme, 1), Host(backbone, acme, 2), Host(backbone, partner, 3)
        east.run(f"ip address add {OLD}/32 dev lo; ip address add {NEW}/32 dev lo")
        old_route, new_route = ({"prefix": f"{each}/32", "via": [east.address["ipv4"]]} for each in (OLD, NEW))
        acme.config["static_routes"] = [old_route]
        absent = acme.add_router(65001)
        backbone.start()
        address = OLD if removed == "static_route" else far.address["ipv4"]
        eventually(lambda: west.reaches(address) and site.customer("acme")["forwarding"] == "gate")

        absent.router.signal(signal.SIGSTOP)  # so the replacement waits 75 s for its routes
        site.kill(*site.names("host"))
        config = site.customer("acme")["config"]
        if removed == "static_route":
            config["static_routes"] = [new_route]
        else:
            config["vpn"]["import_targets"] = ["64500:5"]
            config["static_routes"] = [old_route, new_route]
        site.perch("apply -f -", stdin=json.dumps({"customers": [config]}))
        for host in site.names("host"):
            site.start(host)

        eventually(lambda: west.reaches(NEW, "-W 1"))  # the same change added this route
        assert not west.reaches(address, "-W 1"), f"the gate still forwards to {address}"


@pytest.mark.parametrize("family", FAMILIES)
def test_a_gate_with_no_host_forwards_for_a_sender_whose_neighbour_entry_has_aged(world, family):
    with closing(Backbone(world, Bird, hosts=2)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        backbone.start()
        address = east.address[family]
        eventually(lambda: west.reaches(address) and site.customer("acme")["forwarding"] == "gate")
        site.kill(*site.names("host"))
        eventually(lambda: west.reaches(address))

        west.run(f"ip neighbour flush dev {west.device}")  # Linux gives an entry up by itself within a minute
        assert west.reaches(address), "the sender has lost its gateway"


@full_form_only
def test_a_replacements_table_stays_in_use_though_a_router_never_returns(world):
    with closing(Backbone(world, Bird, hold_s=90, hosts=4)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        absent = acme.add_router(65001)
        backbone.start()
        address = east.address["ipv4"]
        eventually(lambda: west.reaches(address) and site.customer("acme")["protected"])

        def hosts():
            return [site.customer("acme")[seat] for seat in ("owner", "shadow")]

        def forwards_with_hosts_paused(at_s):
            time.sleep(max(0, fault_at + at_s - time.monotonic()))
            assert west.reaches(address)
            paused = [site.processes[host] for host in hosts()]
            for process in paused:
                process.signal(signal.SIGSTOP)
            is_reached = west.reaches(address, "-W 2")
            for process in paused:
                process.signal(signal.SIGCONT)
            return is_reached

        absent.router.signal(signal.SIGSTOP)
        site.kill(*hosts())
        fault_at = time.monotonic()
        assert forwards_with_hosts_paused(at_s=90)
        assert forwards_with_hosts_paused(at_s=112), "the gate needs its hosts"
