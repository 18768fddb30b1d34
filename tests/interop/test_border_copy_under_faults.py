"""A border moves while its routes change fast, and a host is lost just as the target has its copy, and replays the
journal that was sent ahead of that."""

import os
import threading
import time
from contextlib import closing, suppress

import pytest
from borders import BehindBorders
from earlier_builds import RELEASE_0_2_1, programs_of
from large_tables import TableReflector, vpn_announcement, vpn_withdrawal, wait_until_protected
from scripted_router import Router
from scripted_site import seconds_until
from world import eventually

pytestmark = pytest.mark.long

VRFS, WATCHED, IN_A_STEP = 20_000, 7, 200


class Churn:
    """Each RD has four prefixes. At each turn it gets four new ones, and loses the old."""

    def __init__(self, reflector):
        self.reflector, self.sent, self.stop = reflector, VRFS, threading.Event()
        reflector.table = b"".join(map(self.announcement, range(VRFS)))
        self.thread = threading.Thread(target=self.run, daemon=True)

    @staticmethod
    def prefixes(number):
        return range(4 * (number // VRFS), 4 * (number // VRFS) + 4)

    def announcement(self, number):
        return vpn_announcement(1000 + number % VRFS, 1000 + number % VRFS, self.prefixes(number))

    def run(self):
        while not self.stop.wait(0.02):
            data = b"".join(self.announcement(each) + vpn_withdrawal(1000 + each % VRFS, self.prefixes(each - VRFS))
                            for each in range(self.sent, self.sent + IN_A_STEP))
            self.sent += IN_A_STEP
            for border in list(self.reflector.streams):
                with suppress(OSError):
                    self.reflector.send(border, data)

    def watched(self):
        last = WATCHED + (self.sent - 1 - WATCHED) // VRFS * VRFS
        return {f"20.{each >> 8}.{each & 255}.0/24" for each in self.prefixes(last)}


def go_back(site, host):
    """Restarts it with the last release."""
    site.perch(f"drain {host}")
    site.kill(host)
    site.perchd = os.environ.get("PERCH_UPGRADE_FROM") or f"{programs_of(RELEASE_0_2_1)}/perchd"
    site.start(host)
    eventually(lambda: all(node["state"] != "down" for node in site.json("nodes")["nodes"]))
    site.perch(f"undrain {host}")


@pytest.mark.parametrize("lost, when, earlier", [
    *((lost, when, None) for lost in ("owner", "shadow", "target") for when in ("copying", "copied")),
    ("owner", "copied", "owner"), ("owner", "copied", "target"),
    pytest.param("owner", "copied", "shadow", marks=pytest.mark.known_bug("SM3", "protected_as_site_allows"))])
def test_no_session_or_route_is_lost(world, lost, when, earlier):
    with closing(BehindBorders(world, reflector=TableReflector, hosts=6, addresses=["100.64.0.1"],
                               node_settings="copy_mb_per_s: 1")) as net:
        site, reflector = net.site, net.reflectors[0]
        target = f"64500:{1000 + WATCHED}"
        link = net.add_customer("shop", vpn={"import_targets": [target]}).add_router(65001, daemon=Router)
        link.router.start(65001)
        churn = Churn(reflector)
        reflector.listen()
        net.apply()
        eventually(lambda: all(each["routes"] == 4 * VRFS for each in site.json("get customers")["borders"]))
        wait_until_protected(site)

        def spare_host():
            used = {site.customer(f"border:{each}")[seat] for each in "ab" for seat in ("owner", "shadow")}
            return min(set(site.names("host")) - used)

        if earlier:
            go_back(site, old := spare_host())
            for seat in {"owner": ["owner"], "shadow": ["owner", "shadow"], "target": []}[earlier]:
                site.perch(f"move border:a --to {old if seat == 'owner' else site.customer('border:a')['shadow']}")
            wait_until_protected(site)
        churn.thread.start()
        seats = site.customer("border:a") | {"target": spare_host()}
        assert not earlier or seats[earlier] == old
        log = site.processes[seats["target"]].log
        before = log.read_text().count(f"event={when}")
        mover = world.start("move", f"perch --config site/admin.yaml move border:a --to {seats['target']}")
        assert seconds_until(lambda: log.read_text().count(f"event={when}") > before, 90) < 90
        time.sleep(2 if when == "copying" else 0)
        site.kill(seats[lost])
        wait_until_protected(site, 120)
        mover.wait()
        site.perch(f"move border:a --to {site.customer('border:a')['shadow']}")
        churn.stop.set()
        churn.thread.join()

        eventually(lambda: link.router.prefixes() == churn.watched(), 10)
        eventually(lambda: all(each["routes"] == 4 * VRFS for each in site.json("get customers")["borders"]), 10)
        logs = "".join(each.read_text() for each in world.folder.glob("host-*.log"))
        assert [event for event in ("copy_failed", "replay_failed", "bgp_down") if f"event={event}" in logs] == []
        assert reflector.endings == [] and not site.crashed()
        link.router.close()
