"""Takes a site with borders from one perchd to another and back, while routers change routes and ping each other."""

import http.client
import json
import re
import socket
import ssl
import threading
from contextlib import closing, contextmanager

import yaml
from borders import BehindBorders
from hosts import Ping
from routers import Bird, Route
from test_patching import Machines, log_of, patch
from world import eventually

ROUTES = 2000
FLAPPING = [f"172.31.{number}.0/24" for number in range(50)]


def table_of(number):
    return [f"{20 + number}.{index // 256}.{index % 256}.0/24" for index in range(ROUTES)]


def copies_diverged(site):
    """The leader's count, which no command shows."""
    admin = yaml.safe_load((site.world.folder / site.folder / "admin.yaml").read_text())["sites"][0]
    with closing(http.client.HTTPConnection(site.addresses["controller-0"], 7480)) as connection:
        plain = site.world.socket(socket.AF_INET, socket.SOCK_STREAM)
        plain.connect((connection.host, connection.port))
        trust = ssl.create_default_context(cadata=admin["ca"])
        connection.sock = trust.wrap_socket(plain, server_hostname=connection.host)
        connection.request("GET", "/v1/moves", headers={"Authorization": f"Bearer {admin['token']}"})
        return json.load(connection.getresponse())["copies_diverged"]


@contextmanager
def flapping(router):
    def flap():
        while not done.wait(0.1):
            router.announce(*map(Route, FLAPPING))
            done.wait(0.1)
            router.withdraw(*FLAPPING)

    done = threading.Event()
    thread = threading.Thread(target=flap)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


class Upgrade:
    def __init__(self, backbone, roles):
        self._backbone, self._site, self._roles = backbone, backbone.site, roles

    def to(self, perchd):
        """Half of the hosts go first, with the other roles. Then one host is killed, and the rest follow."""
        earlier, self._site.perchd = self._site.perchd, perchd
        hosts = self._site.names("host")
        first, rest = hosts[:len(hosts) // 2], hosts[len(hosts) // 2:]
        self._patch(self._roles, skipped=rest)
        self._kill_an_owner({host: perchd if host in first else earlier for host in hosts})
        self._site.perchd = perchd
        self._patch("host", skipped=first)

    def _patch(self, roles, skipped):
        options = f'--only {roles} --skip {",".join(skipped)} --to "$({self._site.perchd} --version)"'
        status, output = patch(self._site, options)
        assert status == 0, output
        print(output)

    def _kill_an_owner(self, programs):
        """Only the first host and the last are left in service, so every shadow is of the other build."""
        site = self._site
        victim, *others, survivor = site.names("host")
        site.perch(f"drain {' '.join(others)}")
        self._backbone.wait_until_well()
        if site.customer("near")["owner"] != victim:
            victim, survivor = survivor, victim
        builds = {node["name"]: node["build"] for node in site.json("nodes")["nodes"]}
        assert builds[victim] != builds[survivor], "the two programs are of one build"

        site.kill(victim)
        eventually(lambda: site.customer("near")["owner"] == survivor)
        print(f"killed {victim} ({builds[victim]}), and {survivor} ({builds[survivor]}) took over")
        site.perchd = programs[victim]
        site.start(victim)
        site.perch(f"undrain {' '.join(others)}")
        eventually(lambda: site.json("status")["verdict"] == "healthy")


def there_and_back(world, earlier, later, roles, far_daemon=Bird, **shape):
    """Fails if a session is reset, a ping is lost or repeated, a route is wrong, or a copy diverges."""
    with closing(BehindBorders(world, perchd=earlier, hold_s=30, **shape)) as backbone:
        near, far = (backbone.add_customer(name, advertise_connected=True) for name in ("near", "far"))
        links = [customer.add_router(65001 + number, list(map(Route, table_of(number))), daemon=daemon)
                 for number, (customer, daemon) in enumerate([(near, Bird), (near, Bird), (far, far_daemon)])]
        backbone.start()
        backbone.wait_until_well()
        eventually(lambda: links[2].router.prefixes() >= {*table_of(0), *table_of(1)})
        eventually(lambda: all(links[0].reaches(link.theirs["ipv4"]) for link in links[1:]))
        before = links[2].router.prefixes()

        pings = [Ping(links[0].router.machine, link.theirs["ipv4"]) for link in links[1:]]
        with closing(Machines(backbone.site)), flapping(links[1].router):
            for perchd in later, earlier:
                Upgrade(backbone, roles).to(perchd)
        print(f"{sum(ping.stop() for ping in pings)} pings were each answered once")

        links[1].router.announce(Route("172.30.0.0/24"))
        eventually(lambda: links[2].router.prefixes() == before | {"172.30.0.0/24"})
        backbone.assert_no_reset()
        listing = backbone.site.json("get customers")
        assert [each["resets"] for each in listing["customers"] + listing["borders"]] == [0] * 4
        assert copies_diverged(backbone.site) == 0
        for host in backbone.site.names("host"):
            assert not re.findall("event=(?:copy|replay)_failed.*", log_of(backbone.site, host))
