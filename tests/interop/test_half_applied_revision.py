"""One revision changes how routes are tagged on import and how that tag is matched on export. Neither the old nor the
new config changes what the second router is sent."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream, add_router, announce_many
from world import eventually

pytestmark = pytest.mark.long


def site_of_origin(first, second, number):
    first.neighbour["site_of_origin"] = second.neighbour["site_of_origin"] = f"64500:{number}"


def tagged(action, otherwise):
    def configure(first, second, number):
        first.neighbour["import_policy"], second.neighbour["export_policy"] = "in", "out"
        first.config["policies"][1:] = [
            {"name": "in", "terms": [{"set": {"add_communities": [f"64500:{number}"]}}]},
            {"name": "out", "terms": [{"match": {"communities": [f"64500:{number}"]}, "action": action},
                                      {"action": otherwise}]}]
    return configure


def control(first, second, number):
    """The same change, but the export policy knows both tags."""
    tagged("reject", "accept")(first, second, number)
    first.config["policies"][2]["terms"][0]["match"]["communities"] = ["64500:7", "64500:8", f"1:{number}"]


@pytest.mark.parametrize("routes", [300, 20_000])
@pytest.mark.parametrize("configure", [site_of_origin, tagged("reject", "accept"), tagged("accept", "reject"), control],
                         ids=["site_of_origin", "tag_forbids", "tag_allows", "control"])
def test_only_the_differences_are_sent(world, configure, routes):
    with closing(Network(world)) as net:
        first = net.add("acme", vpn=vpn(1), asn=65001, neighbour={"as_override": True})
        second = add_router(net, first, asn=65001, as_override=True)
        announce_many(first, routes)
        configure(first, second, 7)
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: f" {routes} " in net.site.perch("show peers acme"))
        time.sleep(2)
        before, since = second.router.prefixes(), time.monotonic()
        configure(first, second, 8)
        net.apply()
        time.sleep(3)
        eventually(lambda: second.router.prefixes() == before)
        leaked = {key for _, _, key in second.router.events("announce", since=since)} - before
        withdrawn = {key for _, _, key in second.router.losses(since)} & before
        print(f"seen: has {len(before)}; {len(leaked)} leaked, {len(withdrawn)} withdrawn")
        assert (len(leaked), len(withdrawn)) == (0, 0)


@pytest.mark.parametrize("knows_both", [False, True], ids=["one_tag", "control"])
def test_no_packet_from_another_office_is_lost(world, knows_both):
    """The tag is what `vpn.export_policy` accepts. The other office is sent only a default route."""
    def configure(number):
        tagged("accept", "reject")(first, first, number)
        first.neighbour["export_policy"], first.config["vpn"]["export_policy"] = "all", "out"
        if knows_both:
            first.config["policies"][2]["terms"][0]["match"]["communities"] = ["64500:7", "64500:8", f"1:{number}"]
        net.apply()

    with closing(Network(world)) as net:
        first = net.add("head", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", "10.2.0.0/16", tenant="bank", vpn=vpn(1))
        del branch.neighbour["export_policy"]
        last = announce_many(first, 200_000)[-1]
        configure(7)
        net.wait_until_healthy()
        with Stream(branch.router.machine, "10.2.0.1", first.router.machine, last.replace("0/24", "1")) as stream:
            time.sleep(3)
            configure(8)
            time.sleep(12)
        assert len(stream.lost) == 0
