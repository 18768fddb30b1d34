"""Unmodified BIRDs, with a hold time of 3 s, do not notice that the sandbox between them moves."""

from contextlib import closing

from backbone import ASN, Backbone
from routers import Bird
from tables import SLOW_LINK, assert_holds, in_mid_transfer, random_table, through
from world import eventually

ROUTES = 20_000
MOVES = 50
CHANGE_AT = 30  # until then the counts only grow, so a transfer that is unfinished after a move spanned it


def test_bird_stays_established_through_fifty_moves(world, record_property):
    with closing(Backbone(world, Bird, hold_s=3)) as backbone:
        site, reflector = backbone.site, backbone.reflector
        near = backbone.add_customer("near").add_router(65001)
        far = backbone.add_customer("far").add_router(65002)
        backbone.start()
        assert "/3\n" in near.router.describe(near.session.address), "the hold time is not 3 s"
        assert "/3\n" in reflector.describe(backbone.customers[0].address), "the hold time is not 3 s"

        near_table, far_table = random_table(1, ROUTES), random_table(2, ROUTES)
        for link, table in ((near, near_table), (far, far_table)):
            link.router.machine.shape(SLOW_LINK)
            link.router.announce(*table)
        eventually(lambda: in_mid_transfer(site, "near", near, ROUTES))

        in_transfer = 0
        for move in range(MOVES):
            site.move("near")
            in_transfer += move <= CHANGE_AT and in_mid_transfer(site, "near", near, ROUTES)
            if move % 5 == 4:
                site.move("near", "gate")
            if move == CHANGE_AT:  # a quarter goes, and the rest changes
                near.router.withdraw(*(route.prefix for route in near_table[ROUTES * 3 // 4:]))
                near_table = random_table(1, ROUTES * 3 // 4, seed=1)
                near.router.announce(*near_table)
        record_property("moves_in_transfer", in_transfer)
        assert in_transfer >= 3

        from_near, from_far = through([65001], near_table), through([65002], far_table)
        eventually(lambda: assert_holds(far.router, through([ASN], from_near)), within_s=120)
        eventually(lambda: assert_holds(near.router, through([ASN], from_far)))
        assert_holds(reflector, from_near | from_far)
        backbone.assert_no_reset()
        assert [peer["resets"] for peer in site.peers("near").values()] == [0, 0]
