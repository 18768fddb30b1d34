"""BFD is taken off a neighbour, and later its router dies. A static route by it must give way to its backup in about
20 s, as if there had never been BFD."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

OFFICE, SERVER = "20.2.0.0/24", "20.2.0.1"


@pytest.mark.known_bug("QD12", "assert dark_s < 35")
@pytest.mark.parametrize("had_bfd", [True, False], ids=["had_bfd", "control"])
def test_the_backup_takes_over(world, had_bfd):
    with closing(Backbone(world, Bird)) as net:
        acme = net.add_customer("acme")
        main = acme.add_router(65001, hold_s=90, bfd=had_bfd, session={"bfd": True})
        backup, client = Host(net, acme, 1), Host(net, acme, 2)
        acme.config["static_routes"] = [{"prefix": OFFICE, "via": [main.theirs["ipv4"]]},
                                        {"prefix": OFFICE, "via": [backup.address["ipv4"]], "distance": 10}]
        for each in main.router, backup:
            each.run(f"ip address add {SERVER}/32 dev lo")
        net.start()
        eventually(lambda: main.router.bfd_is_up() == had_bfd and client.reaches(SERVER))
        main.neighbour["bfd"] = False
        net.apply()
        time.sleep(10)
        with main.router.machine.cut_off():
            began = time.monotonic()
            assert not client.reaches(SERVER, "-W 1")
            eventually(lambda: client.reaches(SERVER, "-W 1"), 300)
            print(f"seen: dark for {(dark_s := time.monotonic() - began):.0f} s")
        assert dark_s < 35
