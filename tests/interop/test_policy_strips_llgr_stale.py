"""A dead router's long-lived stale route must give way to the backup office, whatever communities are scrubbed."""

from contextlib import closing

import pytest
from borders import BehindBorders
from routers import Route
from world import eventually

LAN, SERVER = "172.16.1.0/24", "172.16.1.1"


@pytest.mark.parametrize("scrubbed, where", [
    pytest.param("64500:*", "import", id="control"),
    pytest.param("*:*", "import", id="import_policy_removes_all"),
    pytest.param("*:*", "export", id="vpn_export_policy_removes_all")])
def test_the_backup_office_takes_over_from_a_dead_router(world, scrubbed, where):
    with closing(BehindBorders(world)) as backbone:
        main, backup = backbone.add_customer("main"), backbone.add_customer("backup")
        branch = backbone.add_customer("branch", advertise_connected=True).add_router(65003)
        main.config["policies"].append({"name": "scrub", "terms": [{"set": {"remove_communities": [scrubbed]}}]})
        first = main.add_router(65001, [Route(LAN)], session={"restart_s": 3, "long_lived_s": 3600})
        second = backup.add_router(65002, [Route(LAN, as_path=(65002, 65002))])
        (first.neighbour if where == "import" else main.config["vpn"])[f"{where}_policy"] = "scrub"
        for link in (first, second):
            link.router.run(f"ip address add {SERVER}/32 dev lo")
        backbone.start()
        eventually(lambda: branch.router.route(LAN).as_path[1] == 65001 and branch.reaches(SERVER))

        first.router.kill()  # and its machine goes down too
        eventually(lambda: main.peer(first)["stale"] == 1)
        with first.router.machine.cut_off():
            def check():
                found = branch.router.route(LAN), branch.reaches(SERVER)
                assert (found[0].as_path[1], found[1]) == (65002, True), (
                    f"it stays for {main.peer(first).get('stale_timer_s')} s more: {found}")

            eventually(check, 45)
