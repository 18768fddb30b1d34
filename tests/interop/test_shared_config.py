"""A site's shared policy and template, as real routers see them while the sandboxes move."""

from contextlib import closing

from backbone import Backbone
from routers import Bird
from test_routes import A, B, C, tagged
from world import eventually


def test_a_change_of_shared_config_reaches_every_user_with_no_reset(world):
    blocked = {"name": "blocked", "prefixes": []}
    template = {"name": "managed", "import_policy": "shared/in", "description": "für alle"}
    shared = {"prefix_lists": [blocked], "neighbour_templates": [template], "policies": [
        {"name": "in", "terms": [
            {"match": {"prefix_list": "shared/blocked"}, "action": "reject"},
            {"match": {"communities": ["*:666"]}, "action": "reject"},
            {"set": {"add_communities": ["64500:1"]}, "action": "next"},
            {"set": {"remove_communities": ["64500:*", "64500:*:7"], "add_communities": ["64500:2"]}}]},
        {"name": "open", "terms": [{}]}]}
    with closing(Backbone(world, Bird, moving=True, hold_s=90)) as backbone:
        backbone.site_config["shared"] = shared
        routes = [tagged(A, "64500:9", "65001:9", "64500:1:7", "64500:1:8"), tagged(B, "65001:666")]
        near = backbone.add_customer("near").add_router(65001, routes, template="managed")
        far = backbone.add_customer("far").add_router(65002, [tagged(C, "65002:1")], template="managed")
        del near.neighbour["import_policy"], far.neighbour["import_policy"]
        backbone.start()
        backbone.expect_prefixes(far.router, A)
        backbone.expect_prefixes(near.router, C)
        assert far.router.route(A).communities == {"65001:9", "64500:1:8", "64500:2"}

        blocked["prefixes"] = [A, C]
        backbone.apply()
        backbone.expect_prefixes(backbone.reflector)

        template["import_policy"] = "shared/open"
        backbone.apply()
        backbone.expect_prefixes(far.router, A, B)

        # The customers' records in etcd are older than the template.
        backbone.mover.stop()
        backbone.mover = None
        backbone.site.kill("controller-0")
        backbone.site.start("controller-0")
        template["description"] = "changed"
        eventually(backbone.apply)
        backbone.expect_prefixes(far.router, A, B)
        backbone.assert_no_reset()
