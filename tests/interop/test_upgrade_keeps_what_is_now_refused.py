"""The last release stores a site with no `remote_subnets`, and a customer with an RD by hand."""

import json
from contextlib import closing

import pytest
from border_network import Network, vpn
from earlier_builds import LAST_RELEASE, RELEASE_0_2_1, programs_of
from test_upgrade_reprocesses_routes import install
from world import World, eventually

pytestmark = [pytest.mark.long, pytest.mark.parametrize("release", [LAST_RELEASE, RELEASE_0_2_1])]

HEAD = "10.1.0.0/24"


def test_both_stay_through_an_upgrade_and_the_way_back_once_the_new_keys_are_out(world: World, release: str) -> None:
    earlier = f"{programs_of(release)}/perchd"
    with closing(Network(world, perchd=earlier, fast_path="udp")) as net:
        net.core_config["remote_subnets"] = []
        head, branch = net.add("head", HEAD, tenant="bank", vpn=vpn(1)), net.add("branch", tenant="bank", vpn=vpn(1))
        head.config["identity"]["rd"] = "64500:7"
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: HEAD in branch.router.prefixes())

        install(net, "perchd")
        head.config["max_paths"] = 2
        net.site_config["own_rds"] = ["64500:100-199"]
        net.core_config["other_sandboxes"] = ["100.65.128.0/17"]
        net.site.perch("apply --wait -f -", stdin=json.dumps(net.document("ams")))
        assert net.site.json("status")["format"] == 7
        del net.site_config["own_rds"], net.core_config["other_sandboxes"]
        net.site.perch("apply --wait -f -", stdin=json.dumps(net.document("ams")))
        install(net, earlier)

        assert {path["rd"] for path in net.site.json(f"show routes branch {HEAD}")["routes"][0]["paths"]} == {"64500:7"}
        assert not any(peer["resets"] for name in ("head", "branch") for peer in net.site.peers(name).values())
        assert HEAD in branch.router.prefixes() and not branch.router.losses()


@pytest.mark.parametrize("adds_a_customer", [True, False], ids=["a_customer_is_added", "control"])
def test_a_leader_of_the_last_release_does_not_drop_the_new_keys(
        world: World, release: str, adds_a_customer: bool) -> None:
    """It may keep them, or refuse to lead."""
    with closing(Network(world, fast_path="udp")) as net:
        site = net.site
        net.site_config["own_rds"] = ["64500:100-199"]
        net.core_config["other_sandboxes"] = ["100.65.128.0/17"]
        net.add("head")
        net.apply()
        stored = site.perch("get site")

        def restart(perchd: str) -> None:
            site.perchd = perchd
            site.kill("controller-0")
            site.start("controller-0")

        restart(f"{programs_of(release)}/perchd")
        site.perch("status", check=False)  # waits for a leader
        if adds_a_customer:
            site.perch("apply -f -", stdin=json.dumps({"customers": [{"name": "branch"}]}), check=False)
        restart("perchd")
        config = eventually(lambda: site.perch("get site")).partition("site:")[2]
        assert config == stored.partition("site:")[2], "the keys are gone"


def test_the_new_keys_are_refused_while_a_node_has_the_last_release(world: World, release: str) -> None:
    with closing(Network(world, fast_path="udp")) as net:
        site = net.site
        net.add("head")
        net.apply()
        site.perch("drain host-0")
        site.perchd = f"{programs_of(release)}/perchd"
        site.kill("host-0")
        site.start("host-0")
        eventually(lambda: len({node["build"] for node in site.json("nodes")["nodes"]}) == 2)

        for keys, key, value in ((net.site_config, "own_rds", "64500:100-199"),
                                 (net.core_config, "other_sandboxes", "100.65.128.0/17")):
            keys[key] = [value]
            with pytest.raises(AssertionError, match="host-0 does not speak format 7"):
                site.perch("apply -f -", stdin=json.dumps(net.document("ams")))
            del keys[key]
