"""A service in ams shares its target with a bank in ams and a florist in fra. Those two name only the service.

The service's router announces 10.0.0.0/8, and forwards nothing. The bank and the florist are strangers.
"""

import json
from contextlib import closing

import yaml
from api_requests import run_perch
from test_borders import JoinedSites
from test_tenants import share
from world import eventually

SERVER, BANK, FLORIST = "10.100.0.1", "10.101.0.1", "10.102.0.1"


def write_fleet_file(net):
    sites = [yaml.safe_load((net.world.folder / site.folder / "admin.yaml").read_text())["sites"][0] | {"name": name}
             for name, site in net.sites.items()]
    net.world.run("umask 077; cat > fleet.yaml", stdin=json.dumps({"sites": sites}))


def answers_from_the_bank(world, services_prefix):
    with closing(JoinedSites(world)) as net:
        service, server = net.add("ams", "service", services_prefix)
        bank, office = net.add("ams", "bank", "10.101.0.0/16")
        florist, shop = net.add("fra", "florist", "10.102.0.0/16")
        share(service, "bank", "florist")
        terms = [{"match": {"tenants": [tenant], "prefixes": [prefix]}}
                 for tenant, prefix in (("bank", "10.101.0.0/16"), ("florist", "10.102.0.0/16"))]
        service["policies"].append({"name": "partners", "terms": terms})
        service["vpn"]["import_policy"] = "partners"
        net.core_config["other_sandboxes"] = ["100.64.128.0/17"]
        share(bank, "service")
        share(florist, "service")
        for router, address in ((server, SERVER), (office, BANK), (shop, FLORIST)):
            router.run(f"ip address add {address} dev lo; echo 0 > /proc/sys/net/ipv4/ip_forward")
        joined, florist["vpn"] = florist["vpn"], {}
        net.start(wait=False)

        write_fleet_file(net)
        document = json.dumps({"customers": [florist | {"vpn": joined}]})
        if run_perch(net.site, "--site fra apply --wait -f -", document, "fleet.yaml").returncode != 0:
            return 0  # to refuse it would do too

        def answers(address):
            return shop.run(f"ping -n -c 10 -i 0.1 -W 1 -I {FLORIST} {address}", check=False).count("bytes from")

        eventually(lambda: answers(SERVER) == 10 and server.prefixes() == {"10.101.0.0/16", "10.102.0.0/16"})
        eventually(lambda: shop.prefixes() == office.prefixes() == {services_prefix})
        print(run_perch(net.site, "check", context="fleet.yaml").stdout, net.refusals("ams"))
        return answers(BANK)


def test_strangers_do_not_reach_each_other_through_a_common_partners_sandbox(world):
    assert answers_from_the_bank(world, "10.0.0.0/8") == 0


def test_control_with_a_prefix_that_covers_neither(world):
    assert answers_from_the_bank(world, "10.100.0.0/16") == 0
