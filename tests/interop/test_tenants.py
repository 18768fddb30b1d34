"""Customers of two sites that are given one route target or RD by hand, behind one real reflector."""

import json
from contextlib import closing
from ipaddress import IPv4Address

import pytest
from backbone import ASN, CORE_VNI, REFLECTOR, TARGET, Backbone
from perch_site import Site
from routers import Bird, Frr, Gobgp, Route
from world import REAL_ROOT, eventually

HEAD, BRANCH, SHOP, SHOP6 = "10.1.0.0/16", "10.2.0.0/16", "10.3.0.0/16", "2001:db8:3::/48"
POOLS = {"ams": "100.64.128.0", "fra": "100.64.192.0"}


class TwoSites(Backbone):
    """Neither site knows of the other, and no customer shares a target unless a test says so."""

    def __init__(self, world, reflector=Bird):
        if reflector.needs_root and not REAL_ROOT:
            pytest.skip(f"{reflector.name} needs root")
        super().__init__(world, Bird, reflector=reflector, hold_s=30)
        self.sites = {"ams": self.site, "fra": Site(world, folder="fra")}
        self.site_of = {}
        for node in self.sites["fra"].io_addresses:
            self.reflector.machine.run(f"bridge fdb append 00:00:00:00:00:00 dev vx{CORE_VNI} dst {node}")

    def add(self, site, name, *prefixes, **config):
        """Returns the customer's config and its router."""
        self.site, self.site_of[name] = self.sites[site], site
        customer = self.add_customer(name, **config)
        customer.address = customer.config["identity"]["address"] = str(IPv4Address(POOLS[site]) + len(self.customers))
        return customer.config, customer.add_router(65000 + len(self.customers), list(map(Route, prefixes))).router

    def apply(self):
        for number, (name, site) in enumerate(self.sites.items(), 1):
            core = {"vni": CORE_VNI, "switches": self.core_switches, "subnet": "100.64.0.0/16",
                    "sandbox_addresses": f"{POOLS[name]}/18", "gateways": [REFLECTOR],
                    "remote_subnets": ["0.0.0.0/0"]} | self.core_config
            site.apply({"site": {"name": name, "number": number, "asn": ASN, "core": core, "reflectors": [REFLECTOR],
                                 "hold_s": self.hold_s} | self.site_config,
                        "customers": [each.config for each in self.customers if self.site_of[each.name] == name]})

    def configure_reflector(self):
        both, other = (site.json("get config") for site in self.sites.values())
        both["customers"] += other["customers"]
        self.reflector.reflect(self.site.perch(f"reflector-config {self.reflector.name} -f -", stdin=json.dumps(both)))

    def move_all(self):
        for name, site in self.site_of.items():
            self.sites[site].move(name)

    def refusals(self, site):
        status = json.loads(self.sites[site].perch("status --json", check=False))
        return "".join(each["message"] for each in status["problems"] if each["kind"] == "routes_refused")


def share(config, *partners):
    config["vpn"]["shared_targets"] = [{"target": f"target:{TARGET}", "with": list(partners)}] if partners else []


@pytest.mark.parametrize("reflector", [Bird, Frr, Gobgp], ids=lambda daemon: daemon.name)
def test_strangers_with_one_target_exchange_no_route_until_they_name_each_other(world, reflector):
    with closing(TwoSites(world, reflector)) as net:
        _, head = net.add("ams", "bank", HEAD)
        branch_config, branch = net.add("ams", "bank-branch", BRANCH, tenant="bank")
        shop_config, shop = net.add("fra", "florist", SHOP, SHOP6)
        net.start()
        net.expect_prefixes(net.reflector, HEAD, BRANCH, SHOP, SHOP6)
        eventually(lambda: bool(shop.prefixes() - {SHOP, SHOP6} or net.refusals("fra")))
        net.move_all()
        assert not shop.prefixes() & {HEAD, BRANCH}
        net.expect_prefixes(head, BRANCH)
        eventually(lambda: f'add {{target: "target:{TARGET}", with: [bank]}}' in net.refusals("fra"))

        share(branch_config, "florist")
        share(shop_config, "ba*")
        shop_config["policies"].append({"name": "banks", "terms": [{"match": {"tenants": ["bank"]}}]})
        shop_config["vpn"]["import_policy"] = "banks"
        net.core_config["other_sandboxes"] = [f"{pool}/18" for pool in POOLS.values()]
        net.apply()
        net.move_all()
        net.expect_prefixes(shop, BRANCH)
        net.expect_prefixes(branch, HEAD, SHOP, SHOP6)
        net.expect_prefixes(head, BRANCH)
        assert not branch.route(SHOP).communities

        share(branch_config)
        net.apply()
        net.expect_prefixes(shop)
        net.expect_prefixes(branch, HEAD)
        shop.withdraw(SHOP, SHOP6)
        eventually(lambda: not net.refusals("ams"))
        net.assert_no_reset()


@pytest.mark.parametrize("reflector", [Frr, Gobgp], ids=lambda daemon: daemon.name)
def test_a_route_keeps_its_tenant_when_the_reflector_removes_a_target(world, reflector):
    with closing(TwoSites(world, reflector)) as net:
        head_config, head = net.add("ams", "bank", HEAD)
        branch_config, branch = net.add("ams", "bank-branch")
        _, shop = net.add("fra", "florist")
        share(head_config, "bank-branch")
        share(branch_config, "bank")
        net.start()
        head_config["vpn"]["export_targets"] = [TARGET, "64500:2"]
        net.apply()
        head.announce(Route(BRANCH))
        net.expect_prefixes(branch, HEAD, BRANCH)
        assert not branch.route(BRANCH).communities
        eventually(lambda: bool(shop.prefixes() or net.refusals("fra")))
        assert not shop.prefixes()


@pytest.mark.parametrize("reflector, target, rd",
                         [(Bird, "64500:2", "64500:77"), (Bird, "64500:2", "64500L:77"),
                          (Frr, TARGET, "64500:77"), (Gobgp, TARGET, "64500:77"),
                          (Frr, "64500:2", "64500:77"), (Gobgp, "64500:2", "64500:77")],
                         ids=["bird", "bird-type-2", "frr", "gobgp", "frr-other-target", "gobgp-other-target"])
def test_a_strangers_route_with_the_same_rd_hides_none(world, reflector, target, rd):
    """The florist has the lower address, and so its route is the reflector's best."""
    with closing(TwoSites(world, reflector)) as net:
        shop_config, shop = net.add("ams", "florist", HEAD,
                                    vpn={"import_targets": [target], "export_targets": [target]})
        head_config, _ = net.add("fra", "bank", HEAD)
        branch_config, branch = net.add("fra", "bank-branch")
        share(head_config, "bank-branch")
        share(branch_config, "bank")
        shop_config["identity"]["rd"] = head_config["identity"]["rd"] = rd
        net.site_config["own_rds"] = [rd]
        net.start()
        eventually(lambda: net.sites["ams"].peers("florist")[REFLECTOR]["advertised"] == 1)
        net.move_all()
        net.expect(lambda: branch.route(HEAD).as_path == (ASN, 65002))
        assert not shop.prefixes()
        net.assert_no_reset()


def test_a_restore_that_returns_a_target_which_was_passed_on_leaks_no_route(world):
    with closing(TwoSites(world)) as net:
        head_config, head = net.add("ams", "bank", HEAD)
        shop_config, shop = net.add("fra", "florist", SHOP, vpn={})
        net.start()
        ams = net.sites["ams"]
        ams.perch("backup backup.json")
        head_config["vpn"], shop_config["vpn"] = shop_config["vpn"], head_config["vpn"]
        net.apply()

        ams.kill(*ams.addresses)
        world.run("rm -r /run/controller-0")
        for name in ams.addresses:
            ams.start(name)
        eventually(lambda: ams.perch("--site test restore backup.json"))
        net.configure_reflector()
        eventually(lambda: f"target:{TARGET}" in net.reflector.route(HEAD).communities)
        eventually(lambda: bool(head.prefixes() or net.refusals("ams") and net.refusals("fra")))
        assert not head.prefixes() and not shop.prefixes()
