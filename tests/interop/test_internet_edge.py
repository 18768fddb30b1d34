"""Origin validation against StayRTR, the first AS, multihop sessions, and one link-local address on two circuits."""

import sys
from contextlib import closing

from backbone import Backbone
from hosts import Host
from routers import Bird, Frr, Route
from stayrtr import StayRtr
from test_patching import Machines
from upheavals import upheavals
from world import eventually

VALID, INVALID, UNKNOWN = "203.0.113.0/24", "198.51.100.0/24", "192.0.2.0/24"
VALID6, TOO_LONG6, FORGED = "2001:db8:1::/48", "2001:db8:1:1::/64", "198.19.0.0/24"
ROAS = {VALID: 64501, INVALID: 64999, VALID6: 64501, FORGED: 64999}
LOOPBACK = "10.255.0.2"


class Forger(Bird):
    """Leaves its own AS out of its paths."""

    def customer_config(self):
        return super().customer_config().replace("  connect delay", "  rs client;\n  connect delay")


class BehindARouter(Bird):
    def customer_config(self):
        return super().customer_config().replace("local as", f"multihop 2; local {LOOPBACK} as")


def problem_kinds(site):
    return {problem["kind"] for problem in site.json("status")["problems"]}


def test_forged_routes_stay_out_whatever_becomes_of_the_hosts_and_the_cache(world):
    with closing(Backbone(world, Bird)) as backbone:
        site, cache, acme = backbone.site, StayRtr(world), backbone.add_customer("acme")
        cache.publish(ROAS)
        cache.start()
        backbone.site_config["rpki_caches"] = [cache.config | {"port": 9}, cache.config]
        routes = [Route(prefix) for prefix in (VALID, INVALID, UNKNOWN, VALID6, TOO_LONG6)]
        acme.add_router(64501, routes, daemon=Frr, origin_validation="reject_invalid")
        acme.add_router(64502, [Route(FORGED, (64999,))], daemon=Forger, origin_validation="reject_invalid")
        witness = acme.add_router(64503)
        backbone.start()
        backbone.expect_prefixes(witness.router, VALID, UNKNOWN, VALID6)
        for reason in ("RPKI invalid", "does not begin with the neighbour's AS"):
            eventually(lambda: reason in site.perch("show routes acme"))
        assert "RPKI valid" in site.perch(f"trace acme {witness.theirs['ipv4']} 203.0.113.1")

        allowed = False
        for _ in upheavals(site, "acme"):
            allowed = not allowed
            cache.publish(ROAS | {INVALID: 64501} if allowed else ROAS)
            eventually(lambda: (INVALID in witness.router.prefixes()) == allowed)
        eventually(lambda: site.customer("acme")["protected_as_site_allows"])
        assert not problem_kinds(site) & {"rpki_caches_lost", "no_rpki_data"}
        updates = witness.router.updates_from(witness.session.address)

        cache.process.kill()
        eventually(lambda: "rpki_caches_lost" in problem_kinds(site))
        fresh = next(host for host in site.names("host") if host not in site.customer("acme").values())
        site.kill(fresh)
        site.world.run(f"rm /run/{fresh}/rpki")
        site.start(fresh)
        eventually(lambda: any(problem["kind"] == "no_rpki_data" and fresh in problem["nodes"]
                               for problem in site.json("status")["problems"]))
        eventually(lambda: site.perch(f"move acme --to {fresh}"))
        backbone.expect_prefixes(witness.router, VALID, INVALID, UNKNOWN, VALID6)
        assert witness.router.updates_from(witness.session.address) == updates

        cache.publish(ROAS)
        cache.start()
        backbone.expect_prefixes(witness.router, VALID, UNKNOWN, VALID6)
        backbone.assert_no_reset()
        assert "diverged" not in site.perch("events")


ENDLESS_CACHE = """
import socketserver, time
class Answer(socketserver.BaseRequestHandler):
    def handle(self):
        self.request.sendall(bytes.fromhex("0103000100000008"))
        while True:
            self.request.sendall(bytes.fromhex("0104000000000014 01181800 cb007100 00000001"))
            time.sleep(0.1)
socketserver.ThreadingTCPServer(("", 8282), Answer).serve_forever()
"""


def test_a_patch_waits_until_a_host_has_loaded_the_data(world):
    with closing(Backbone(world, Bird, hosts=2)) as backbone, closing(Machines(backbone.site)) as machines:
        cache = world.machine("cache")
        cache.start("cache", f"{sys.executable} -c '{ENDLESS_CACHE}'")
        eventually(lambda: ":8282" in cache.run("ss -Htln"))
        backbone.site_config["rpki_caches"] = [{"address": cache.address, "port": 8282}]
        backbone.apply()
        patch = world.start("patch", f"perch --config site/admin.yaml patch --only host --run '{Machines.COMMAND}'")
        eventually(lambda: "to load the RPKI's data" in patch.log.read_text())
        assert len(machines.names()) == 1
        backbone.site_config.clear()
        backbone.apply()
        assert patch.wait() == 0


def number_from_link_local(customer, link):
    circuit = next(circuit for circuit in customer.config["circuits"] if circuit["vni"] == link.vni)
    circuit["addresses"].append("fe80::1/64")
    link.neighbour |= {"address": "fe80::2", "circuit": circuit["name"]}
    device = f"vx{link.vni}"
    link.router.run(f"ip -6 address flush dev {device} scope link; ip address add fe80::2/64 dev {device}")
    link.session.address = "fe80::1"
    plain = link.router.customer_config
    link.router.customer_config = lambda: plain().replace("local as", f'interface "{device}"; local as')


def test_multihop_and_link_local_sessions_outlive_drains_and_a_crash(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        with_bfd = {"session": {"bfd": True, "bfd_ms": 1000}, "bfd": {"interval_ms": 1000}}
        servers = ("fd24:1::1", "fd24:2::1", "172.24.0.1")
        for number, server in enumerate(servers[:2]):
            link = acme.add_router(65001 + number, [Route(f"{server}/128")], families=["ipv6"], **with_bfd)
            number_from_link_local(acme, link)
        # Our end of the session is on another circuit than the one that leads to the peer.
        ours = acme.links[0].ours["ipv4"]
        remote = acme.add_router(65003, [Route("172.24.0.0/24")], daemon=BehindARouter, families=["ipv4"],
                                 address=LOOPBACK, multihop=2, local_address=ours, **with_bfd)
        remote.session.address = ours
        remote.router.run(f"ip address add {LOOPBACK}/32 dev lo")
        acme.config["static_routes"] = [{"prefix": f"{LOOPBACK}/32", "via": [remote.theirs["ipv4"]]}]
        for link, server in zip(acme.links, servers):
            link.router.run(f"ip address add {server} dev lo")
        client = Host(backbone, acme, 9)
        backbone.start()
        eventually(lambda: all(link.router.bfd_is_up() for link in acme.links) and all(map(client.reaches, servers)))

        for _ in upheavals(backbone.site, "acme"):
            assert all(map(client.reaches, servers))
        assert all(link.router.bfd_is_up() for link in acme.links)
        backbone.assert_no_reset()
