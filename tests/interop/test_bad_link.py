"""A table crosses a bad link from Linux's TCP to a moving sandbox's, and another from there to Linux's again."""

import ctypes
import socket
import struct
from contextlib import closing

from backbone import ASN, Backbone
from bad_link import BadLink
from internet import Table, assert_same
from perch_site import Mover
from speaker import Speaker

TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ = 19, 20, 21
RECEIVE_QUEUE, SEND_QUEUE = 1, 2
WRAP = 2**32
MARGIN = 100_000  # bytes that are to go on either side of the wrap


def sequence_number(stream, queue, value=None):
    """Reads or sets it, through Linux's repair mode."""
    stream.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    stream.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR_QUEUE, queue)
    if value is not None:
        stream.setsockopt(socket.IPPROTO_TCP, TCP_QUEUE_SEQ, struct.pack("I", value))
    value = stream.getsockopt(socket.IPPROTO_TCP, TCP_QUEUE_SEQ) % WRAP
    stream.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, -1)  # off, with no window probe
    return value


def dial_so_that_linux_wraps(link, size):
    stream = link.router.machine.socket(socket.AF_INET, socket.SOCK_STREAM)
    sequence_number(stream, SEND_QUEUE, WRAP - size // 2)
    stream.connect((link.ours["ipv4"], 179))
    return stream


def dial_so_that_perch_wraps(link, size):
    """Its first number is random, so we hang up until it is one that suits: about 1,300 times."""
    stream = link.router.machine.socket(socket.AF_INET, socket.SOCK_STREAM)
    while True:
        stream.connect((link.ours["ipv4"], 179))
        if MARGIN < WRAP - sequence_number(stream, RECEIVE_QUEUE) < size - MARGIN:
            return stream
        ctypes.CDLL(None).connect(stream.fileno(), bytes(16), 16)  # to AF_UNSPEC, which resets it


def test_a_table_arrives_intact_through_loss_repeats_reordering_and_sequence_wrap(world):
    table = Table(200_000, 20_000)
    with closing(Backbone(world, Speaker, hold_s=90)) as backbone:
        acme = backbone.add_customer("acme")
        source, sink = (acme.add_router(asn, passive=True) for asn in (65001, 65002))
        with closing(BadLink(source)) as inbound, closing(BadLink(sink)) as outbound:
            backbone.apply()
            updates = table.updates([65001], source.theirs)
            assert sink.router.open(dial_so_that_perch_wraps(sink, len(updates)), 65002)
            assert source.router.open(dial_so_that_linux_wraps(source, len(updates)), 65001)

            inbound.impair(0.05)
            outbound.impair(0.05)
            backbone.mover = Mover(backbone.site, ["acme"])
            source.router.send(updates)
            sink.router.wait(lambda: len(sink.router.routes) == table.size, within_s=180)
            backbone.mover.stop()

        assert_same(sink.router.routes, table.as_heard([ASN, 65001], sink.ours))
        assert (sink.router.announced, sink.router.withdrawn) == (table.size, 0)
        assert source.router.established and sink.router.established and backbone.mover.moves["acme"] > 0
        for direction in (inbound.to_perch, outbound.to_linux):
            print(direction.faults, backbone.mover.moves)
            assert direction.quarters == [3, 0]
            assert min(direction.faults[fault] for fault in ("lost", "repeated", "reordered")) > 50
