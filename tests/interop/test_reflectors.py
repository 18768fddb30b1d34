"""Each daemon as the site's reflector, on the config that `perch reflector-config` prints for it."""

import re
import time
from contextlib import closing
from dataclasses import replace

import pytest
from backbone import ASN, TARGET, Backbone
from cells import as_reflector
from routers import Bird, Frr, Gobgp, Openbgpd, Route
from world import REAL_ROOT, eventually

A, B, C, A6 = "10.1.0.0/16", "10.2.0.0/16", "10.3.0.0/16", "2001:db8:1::/48"
LLGR_STALE = "65535:6"
SHORT_RESTART_TIME = {"bird": ("  rr client;\n", "  graceful restart time 30;\n"),
                      "frr": (" bgp graceful-restart\n", " bgp graceful-restart restart-time 30\n"),
                      "gobgp": ("notification-enabled = true, ", "restart-time = 30, ")}


def add_site(backbone, name, *prefixes, imports=(TARGET,), exports=(TARGET,)):
    """A sandbox with one router, which is a BIRD whatever the reflector is."""
    customer = backbone.add_customer(name, vpn={"import_targets": list(imports), "export_targets": list(exports)})
    return customer.add_router(65000 + len(backbone.customers), list(map(Route, prefixes)), daemon=Bird)


def carries(backbone, prefix, address):
    near, far = add_site(backbone, "near", prefix), add_site(backbone, "far")
    sandbox = backbone.customers[0]
    sandbox.config["identity"].update(rd="64500:77", label=1048575)
    backbone.site_config["own_rds"] = ["64500:*"]
    backbone.customers[1].config["advertise_connected"] = True
    near.router.run(f"ip address add {address} dev lo")
    backbone.start()
    backbone.expect(lambda: far.router.route(prefix))
    route = backbone.reflector.route(prefix)
    assert route.label in (1048575, None)  # OpenBGPD does not show it
    communities = frozenset({f"target:{TARGET}", "0:64500:77"})  # the reflector adds the second, which is the RD
    assert replace(route, label=None) == Route(prefix, (65001,), communities, local_pref=100,
                                               next_hop=sandbox.address, rd="64500:77")
    backbone.expect(lambda: far.reaches(address))
    backbone.assert_no_reset()


@as_reflector("VPNv4: RD, label, next hop, ping", short=4)
def test_vpnv4(backbone):
    carries(backbone, A, "10.1.0.1")


@as_reflector("VPNv6: RD, label, next hop, ping", short=4)
def test_vpnv6(backbone):
    carries(backbone, A6, "2001:db8:1::1")


@as_reflector("withdrawals", needs="vpn_withdrawals", short=3)
def test_withdrawals(backbone):
    near, far = add_site(backbone, "near", A, B, A6), add_site(backbone, "far")
    backbone.start()
    backbone.expect_prefixes(far.router, A, B, A6)
    near.router.withdraw(A, A6)
    backbone.expect_prefixes(far.router, B)
    assert backbone.reflector.prefixes() == {B}
    backbone.assert_no_reset()


@pytest.mark.skipif(not REAL_ROOT, reason="openbgpd needs root")
def test_openbgpd_ignores_vpn_withdrawals_from_bird_too(world):
    """Perch has no part in this. When it fails, OpenBGPD has been mended: take the feature out of its `lacks`."""
    reflector, client = Openbgpd(world.machine("reflector")), Bird(world.machine("client"))
    ours, theirs = reflector.machine.address, client.machine.address
    reflector.reflect(f"""AS 64500\nrouter-id {ours}\nfib-update no
        neighbor {theirs} {{\nremote-as 64500\nannounce IPv4 vpn\n}}\nallow from any\n""")
    client.reflect(f"""router id {theirs}; vpn4 table own4; protocol device {{}}
        protocol static own {{ vpn4; route 64500:1 {A} blackhole; }}
        protocol bgp {{ local as 64500; neighbor {ours} as 64500; direct; connect delay time 1;
                        vpn4 mpls {{ export all; }}; }}""")
    eventually(lambda: reflector.prefixes() == {A})
    client.ask("disable own")
    eventually(lambda: bool(re.search(r"Withdraws +0 +1 ", reflector.describe(theirs))))
    assert reflector.prefixes() == {A}


@as_reflector("sends a sandbox only its own targets")
def test_two_vpns_with_the_same_prefixes_stay_apart(backbone):
    red, blue = {"imports": ["64500:1"], "exports": ["64500:1"]}, {"imports": ["64500:2"], "exports": ["64500:2"]}
    red_near, red_far = add_site(backbone, "red-a", A, **red), add_site(backbone, "red-b", **red)
    add_site(backbone, "blue-a", A, **blue)
    blue_far = add_site(backbone, "blue-b", **blue)
    backbone.start()
    backbone.expect(lambda: [far.router.route(A).as_path for far in (red_far, blue_far)]
                    == [(ASN, 65001), (ASN, 65003)])
    backbone.expect(lambda: backbone.customers[3].peer()["session"]["end_of_rib_received"])
    before = backbone.customers[3].peer()["counters"]["updates_received"]
    red_near.router.announce(Route(B), Route(A6))
    backbone.expect_prefixes(red_far.router, A, B, A6)
    assert blue_far.router.prefixes() == {A}
    assert backbone.customers[3].peer()["counters"]["updates_received"] == before


@pytest.mark.parametrize("reflector", [Bird, Frr, Gobgp], ids=lambda daemon: daemon.name)
def test_an_export_target_that_the_reflector_does_not_know_costs_no_route(world, reflector):
    """The routes must not reach the new target's VPN yet, nor lose their site of origin."""
    with closing(Backbone(world, Bird, reflector=reflector)) as backbone:
        near, far = add_site(backbone, "near", A), add_site(backbone, "far")
        other = add_site(backbone, "other", imports=["64500:2"], exports=["64500:2"])
        near.neighbour["site_of_origin"] = "64500:8"
        backbone.start()
        backbone.expect_prefixes(far.router, A)
        backbone.customers[0].config["vpn"]["export_targets"].append("64500:2")
        backbone.apply()
        near.router.announce(Route(B))
        eventually(lambda: far.router.prefixes() != {A})
        assert far.router.prefixes() == {A, B}, "the old target's routes are lost"
        assert far.router.route(B).communities == {"origin:64500:8"}
        assert not other.router.prefixes()
        backbone.configure_reflector()
        backbone.expect_prefixes(other.router, A, B)
        backbone.assert_no_reset()


@pytest.mark.known_bug("R31", "updates_received", sometimes=True)  # GoBGP may tell the stranger last
def test_gobgp_sends_no_withdrawal_to_another_vpn(world):
    with closing(Backbone(world, Bird, reflector=Gobgp)) as backbone:
        near, far = add_site(backbone, "near", A), add_site(backbone, "far")
        add_site(backbone, "stranger", imports=["64500:2"], exports=["64500:2"])
        backbone.start()
        backbone.expect_prefixes(far.router, A)
        backbone.expect(lambda: backbone.customers[2].peer()["session"]["end_of_rib_received"])
        before = backbone.customers[2].peer()["counters"]["updates_received"]
        near.router.withdraw(A)
        backbone.expect_prefixes(far.router)
        assert backbone.customers[2].peer()["counters"]["updates_received"] == before


def imports_another_target(backbone, tell_reflector):
    add_site(backbone, "service", A, A6, imports=["64500:9"], exports=["64500:9"])
    add_site(backbone, "near", B)
    far = add_site(backbone, "far")
    targets = backbone.customers[2].config["vpn"]["import_targets"]
    backbone.start()
    backbone.expect_prefixes(far.router, B)
    for change, expected in ((targets.append, [A, A6, B]), (targets.remove, [B])):
        change("64500:9")
        backbone.apply()
        tell_reflector()
        backbone.expect_prefixes(far.router, *expected)
    backbone.assert_no_reset()


@as_reflector("extranet, by printing the filters again")
def test_extranet(backbone):
    imports_another_target(backbone, backbone.configure_reflector)


@as_reflector("extranet, by RT constraint (RFC 4684)", needs="rt_constraint")
def test_route_target_constraint(backbone):
    """Only GoBGP has it, and what we print leaves it off."""
    family = "[[peer-groups.afi-safis]]\n"
    backbone.edit_reflector_config = lambda printed: printed.replace('["to-perch"]', "[]").replace(
        family, f'{family}config = {{afi-safi-name = "rtc"}}\n{family}', 1)
    imports_another_target(backbone, lambda: None)


@as_reflector("a route that loses a target", short=3)
def test_a_customer_that_leaves_a_vpn_is_gone_from_it(backbone):
    add_site(backbone, "near", A, A6)
    far = add_site(backbone, "far")
    backbone.start()
    backbone.expect_prefixes(far.router, A, A6)
    backbone.customers[0].config["vpn"]["export_targets"] = ["64500:9"]
    backbone.apply()
    backbone.expect_prefixes(far.router)
    backbone.assert_no_reset()


@as_reflector("holds a sandbox to its export targets", short=4)
def test_a_target_that_the_reflector_was_not_told_of_reaches_no_vpn(backbone):
    add_site(backbone, "near", B)
    add_site(backbone, "thief", A, A6, imports=["64500:11"], exports=["64500:11"])
    far = add_site(backbone, "far")
    backbone.start()
    backbone.expect_prefixes(backbone.reflector, A, A6, B)
    thief = backbone.customers[1].config
    thief["policies"].append({"name": "in", "terms": [{"set": {"add_communities": [f"target:{TARGET}"]}}]})
    thief["vpn"] |= {"export_policy": "in", "shared_targets": [{"target": TARGET, "with": ["*"]}]}
    backbone.apply()
    backbone.expect_prefixes(far.router, B)
    backbone.configure_reflector()
    backbone.expect_prefixes(far.router, A, A6, B)
    backbone.assert_no_reset()


@as_reflector("route refresh, when the filters came first")
def test_a_sandbox_asks_again_for_routes_that_it_had_no_use_for(backbone):
    """A reflector that ignores the request needs the workaround of docs/interop.md."""
    add_site(backbone, "service", A, A6, imports=["64500:9"], exports=["64500:9"])
    far = add_site(backbone, "far", imports=[TARGET, "64500:9"])
    targets = backbone.customers[1].config["vpn"]["import_targets"]
    backbone.start()
    backbone.expect_prefixes(far.router, A, A6)
    targets.remove("64500:9")
    backbone.apply()
    backbone.expect_prefixes(far.router)
    targets.append("64500:9")
    backbone.apply()
    if "answering_vpn_refresh" in backbone.reflector.lacks:
        return recovers_by_clearing_the_session(backbone, backbone.customers[1], far)
    backbone.expect_prefixes(far.router, A, A6)
    backbone.assert_no_reset()


def recovers_by_clearing_the_session(backbone, sandbox, far):
    backbone.expect_prefixes(far.router)  # when this fails, the daemon has been mended
    backbone.assert_no_reset()
    backbone.reflector.ask(f"neighbor {sandbox.address} clear")
    backbone.expect_prefixes(far.router, A, A6)
    service = backbone.customers[0]
    peers = [sandbox.peer(), sandbox.peer(far), service.peer(), service.peer(service.links[0])]
    assert [peer["resets"] for peer in peers] == [1, 0, 0, 0]


@as_reflector("hub and spoke")
def test_spokes_see_the_hub_and_not_each_other(backbone):
    hub = add_site(backbone, "hub", A, imports=["192.0.2.1:7", "4200000000:7"], exports=["64500:70000"])
    east = add_site(backbone, "east", B, imports=["64500:70000"], exports=["192.0.2.1:7"])
    west = add_site(backbone, "west", C, imports=["64500:70000"], exports=["4200000000:7"])
    backbone.start()
    backbone.expect_prefixes(hub.router, B, C)
    backbone.expect_prefixes(east.router, A)
    backbone.expect_prefixes(west.router, A)


@as_reflector("a path through the provider's AS", needs="reflecting_own_as", short=3)
def test_a_route_that_a_hub_site_passed_back_is_reflected(backbone):
    hub, far = add_site(backbone, "hub"), add_site(backbone, "far")
    hub.routes, hub.neighbour["allowas_in"] = [Route(A, (ASN, 65009)), Route(A6, (ASN, 65009))], 1
    backbone.start()
    backbone.expect_prefixes(backbone.reflector, A, A6)
    backbone.expect_prefixes(far.router, A, A6)
    assert far.router.route(A).as_path == (ASN, 65001, ASN, 65009)


@as_reflector("policy change: preference, MED, communities")
def test_a_change_of_vpn_policy_reaches_the_far_side(backbone):
    add_site(backbone, "near", A)
    far = add_site(backbone, "far")
    backbone.start()
    backbone.expect_prefixes(far.router, A)
    communities = {"64500:5", "64500:6:7", "origin:64500:8"}
    config = backbone.customers[0].config
    config["vpn"]["export_policy"] = "some"
    config["policies"].append({"name": "some", "terms": [
        {"match": {"prefixes": [A]}, "set": {"local_pref": 200, "med": 3, "add_communities": sorted(communities)}}]})
    backbone.apply()
    backbone.expect(lambda: far.router.route(A).communities == communities)
    route = backbone.reflector.route(A)
    assert (route.local_pref, route.med) == (200, 3)
    backbone.assert_no_reset()


def kill_the_reflector(backbone):
    near, far = add_site(backbone, "near", A, B, A6), add_site(backbone, "far")
    backbone.start()
    backbone.expect_prefixes(far.router, A, B, A6)
    before = far.router.updates_from(far.session.address)
    backbone.reflector.killed_at = time.monotonic()
    backbone.reflector.kill()
    backbone.expect(lambda: backbone.customers[1].peer()["stale"] == 3)
    assert far.router.updates_from(far.session.address) == before
    return near, far


@as_reflector("graceful restart helper (RFC 4724)", needs="restart", short=2)
def test_routes_outlive_the_reflector(backbone):
    near, far = kill_the_reflector(backbone)
    before = far.router.updates_from(far.session.address)
    near.router.withdraw(B)
    backbone.reflector.start(restarted=True)
    backbone.expect(lambda: far.router.prefixes() == {A, A6} and backbone.customers[1].peer()["stale"] == 0)
    assert far.router.updates_from(far.session.address) == before + 1


@as_reflector("a restart waits for a late sandbox", needs="restart", short=0)
def test_a_reflector_that_restarts_waits_for_every_sandbox(backbone):
    _, far = kill_the_reflector(backbone)
    before = far.router.updates_from(far.session.address)
    backbone.reflector.run(f"ip route add blackhole {backbone.customers[0].address}")
    backbone.reflector.start(restarted=True)
    eventually(lambda: bool(backbone.reflector.established()))
    time.sleep(3)
    backbone.reflector.run(f"ip route del blackhole {backbone.customers[0].address}")
    backbone.expect(lambda: backbone.customers[1].peer()["stale"] == 0)
    assert far.router.updates_from(far.session.address) == before


@as_reflector("a restart outlasts an absent sandbox", needs="restart", short=0)
def test_a_reflector_that_restarts_gives_up_on_a_sandbox_in_time(backbone):
    add_site(backbone, "near", A)
    far = add_site(backbone, "far")
    add_site(backbone, "absent")
    backbone.start()
    backbone.expect_prefixes(far.router, A)
    before = far.router.updates_from(far.session.address)
    backbone.reflector.kill()
    backbone.expect(lambda: backbone.customers[1].peer()["stale"] == 1)
    backbone.reflector.run(f"ip route add blackhole {backbone.customers[2].address}")
    backbone.reflector.start(restarted=True)
    backbone.expect(lambda: backbone.customers[1].peer()["stale"] == 0, within_s=130)
    assert far.router.prefixes() == {A}
    assert far.router.updates_from(far.session.address) == before


@as_reflector("long-lived restart (RFC 9494)", needs="llgr", short=0)
def test_routes_of_a_lost_reflector_are_tagged_stale(backbone):
    """With its usual restart time of 120 s, they would be gone before the long-lived time began."""
    line, addition = SHORT_RESTART_TIME[backbone.reflector.name]
    backbone.edit_reflector_config = lambda printed: printed.replace(line, line + addition)
    _, far = kill_the_reflector(backbone)
    backbone.expect(lambda: [LLGR_STALE in route.communities for route in far.router.routes()] == [True] * 3)


@as_reflector("the last one's routes go within 120 s", needs="restart", short=0)
def test_routes_of_a_lost_reflector_are_kept_for_nearly_the_whole_promise(backbone):
    _, far = kill_the_reflector(backbone)
    eventually(lambda: far.router.prefixes() != {A, B, A6}, within_s=150)
    assert time.monotonic() - backbone.reflector.killed_at > 105
    eventually(lambda: not far.router.prefixes())
    assert time.monotonic() - backbone.reflector.killed_at < 120
