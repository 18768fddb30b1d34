"""Perch's own limits on control traffic must not make a next hop look dead."""

from contextlib import closing

from backbone import Backbone
from hosts import Host
from routers import Bird
from world import eventually


def test_replies_that_the_sandbox_asked_for_pass_a_low_control_limit(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        host = Host(backbone, acme, 1)
        next_hops = [f"10.1.1.{number}" for number in range(10, 250)]
        host.run("\n".join(f"ip address add {address}/32 dev {host.device}" for address in next_hops))
        acme.config["limits"] = {"control_pps": 50}
        acme.config["static_routes"] = [{"prefix": f"172.16.{number}.0/24", "via": [address]}
                                        for number, address in enumerate(next_hops)]
        backbone.start()

        def all_are_resolved():
            rows = backbone.site.json("show neighbours acme")["neighbours"]
            assert set(next_hops) <= {row["address"] for row in rows if row.get("mac")}, rows[-1]
        # A next hop is dead once it has missed the requests of six seconds.
        eventually(all_are_resolved, 6)
