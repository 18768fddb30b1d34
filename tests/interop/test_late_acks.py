"""A host acknowledges small segments only at its tick. That must suit any router, at the shortest hold time."""

import time
from collections.abc import Callable

from backbone import Backbone, Link
from cells import as_customer
from routers import Route


def retransmissions(link: Link) -> int:
    names, values = (line.split() for line in link.router.run("grep Tcp: /proc/net/snmp").splitlines())
    return int(values[names.index("RetransSegs")])


@as_customer("late ACKs, with MD5 and a hold time of 3 s")
def test_late_acks_cost_no_session(backbone: Backbone, record_property: Callable[[str, object], None]) -> None:
    customer = backbone.add_customer("near")
    talker, listener = (
        customer.add_router(asn, hold_s=3, md5_password="sesame", session={"password": "sesame"})
        for asn in (65001, 65002))
    backbone.start()
    before = [retransmissions(link) for link in (talker, listener)]

    prefixes = [f"198.51.{number}.0/24" for number in range(20)]
    for prefix in prefixes:
        talker.router.announce(Route(prefix))
        time.sleep(0.23)
    time.sleep(6)  # keepalives alone, for two hold times

    assert listener.router.prefixes() >= set(prefixes)
    backbone.assert_no_reset()
    assert [customer.peer(link)["resets"] for link in (talker, listener)] == [0, 0]
    record_property("retransmissions", retransmissions(talker) + retransmissions(listener) - sum(before))
