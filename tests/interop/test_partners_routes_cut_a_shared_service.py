"""A shared service has two partners of different tenants. All three have the same `limits.routes`.

The service's import policy accepts only each partner's own prefix, as docs/config.md advises. One partner's router
announces many other routes, and stays within its own limit.
"""

import time
from contextlib import closing

from partitions import start_routers, with_borders
from routers import Route
from world import eventually

LIMIT, FROM_SERVICE, TO_SERVICE = 1000, "64500:10", "64500:11"


def vpn(imported, exported, **more):
    return {"import_targets": [imported], "export_targets": [exported], **more}


def announce(world, count):
    with closing(with_borders(world, {})) as net:
        site, limits = net.site, {"routes": LIMIT}
        service = net.add_customer("service", limits=limits, vpn=vpn(TO_SERVICE, FROM_SERVICE,
                                                                     import_policy="partners"))
        service.config["policies"].append(
            {"name": "partners", "terms": [{"match": {"prefixes": ["172.16.0.0/16 le 24", "172.17.0.0/24"]}}]})
        server = service.add_router(65001, [Route("172.31.0.0/24")])
        bank = net.add_customer("bank", limits=limits, vpn=vpn(FROM_SERVICE, TO_SERVICE)).add_router(
            65002, [Route(f"172.16.{n}.0/24") for n in range(50)])
        florist = net.add_customer("florist", limits=limits, vpn=vpn(FROM_SERVICE, TO_SERVICE)).add_router(
            65003, [Route("172.17.0.0/24")])
        net.apply()
        server.router.run("ip address add 172.31.0.1 dev lo")
        bank.router.run("ip address add 172.16.0.1 dev lo")
        start_routers(net)

        def answers_to_the_bank():
            return bank.router.run("ping -n -c 10 -i 0.1 -W 1 -I 172.16.0.1 172.31.0.1",
                                   check=False).count("bytes from")

        eventually(lambda: answers_to_the_bank() == 10)
        eventually(lambda: all(each["established"] == 3 for each in site.json("get customers")["customers"]))
        florist.router.announce(*(Route(f"10.{100 + n // 256}.{n % 256}.0/24") for n in range(count)))
        time.sleep(15)
        print(site.perch("status", check=False), site.perch("show peers service"), site.perch("show peers florist"))
        resets = sum(peer["resets"] for peer in site.peers("service").values())
        assert {"answers": answers_to_the_bank(),
                "the service's resets": resets} == {"answers": 10, "the service's resets": 0}


def test_a_partners_routes_cost_the_other_tenants_nothing(world):
    announce(world, 980)


def test_control_with_few_routes(world):
    announce(world, 100)
