"""`GET /v1/status` is answered even when there is no leader (docs/api.md)."""

from witness import SiteApart
from world import eventually


def test_a_follower_answers_from_the_moment_that_its_leader_is_lost(world):
    site = SiteApart(world, hosts=1, controllers=3, io_nodes=1)
    leader = eventually(lambda: site.status().get("leader") or False)
    follower = next(name for name in site.names("controller") if name != leader)
    connection = site.connect(follower)
    site.kill(leader)
    status, answer = site.request(connection, "GET", "status")
    assert status == 200, answer
