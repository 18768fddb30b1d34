"""What a billing system reads of a Linux host's traffic while nodes crash."""

from contextlib import closing

from backbone import Backbone
from hosts import Host
from routers import Bird
from world import World, eventually

PACKETS, FRAME_BYTES = 200, 1042


def test_counters_outlive_hosts_and_mark_a_gates_crash(tmp_path):
    with closing(World(tmp_path)) as world, closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        backbone.start()
        site = backbone.site

        def send_and_crash(*seats):
            eventually(lambda: west.reaches(east.address["ipv4"]) and site.customer("acme")["protected"])
            nodes = [site.customer("acme")[seat] for seat in seats]
            before = west.counters()
            with west.udp("ipv4") as sender, east.udp("ipv4") as receiver:
                for _ in range(PACKETS):
                    sender.sendto(bytes(1000), receiver.getsockname())
                    receiver.recv(2000)
            site.kill(*nodes)
            for node in nodes:
                site.start(node)
            eventually(lambda: west.reaches(east.address["ipv4"], "-W 1"))
            return before, eventually(west.counters)  # the gate forwards before there is an owner to ask

        for seats in (["owner"], ["owner", "shadow"]):
            before, after = send_and_crash(*seats)
            others = after["received_packets"] - before["received_packets"] - PACKETS  # pings, ARP and ND
            assert 0 <= others < 50
            assert 0 <= after["received_bytes"] - before["received_bytes"] - PACKETS * FRAME_BYTES <= 150 * others
            assert after["discontinuity_time_ms"] == before["discontinuity_time_ms"]

        before, after = send_and_crash("gate")
        assert after["discontinuity_time_ms"] == before["discontinuity_time_ms"]
        assert 0 <= after["received_packets"] - before["received_packets"] < PACKETS + 50
        assert site.json("show circuits acme")["gap_time_ms"] > before["discontinuity_time_ms"]
