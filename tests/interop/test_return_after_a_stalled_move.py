"""An attempt to move a customer that stalls never stops it while it is being served."""

import time
from contextlib import closing

from witness import Witness


def test_the_return_of_the_owner_and_of_a_moves_target_resets_no_session(world):
    with closing(Witness(world, controllers=1)) as witness:
        site = witness.site
        # With every link in use none is tested first, and the move's term is committed at once.
        site.apply({"customers": [{"name": f"other-{n}"} for n in range(24)]})
        witness.wait_until_well()
        seats = site.seats("acme")
        target = next(name for name in site.names("io") if name not in seats.values())
        ticket = site.request(site.connect("controller-0"), "GET", "ticket")[1]["ticket"]
        connection = site.connect("controller-0")
        with witness.powered_off(seats["owner"], target):
            assert site.request(connection, "POST", f"customers/acme/move?ticket={ticket}", {"to": target})[0] == 200
            time.sleep(3)
            assert site.customer("acme")["owner"] == seats["shadow"] and witness.resets() == []
        time.sleep(4)
        assert witness.resets() == []
