"""When a reflector's sessions end, customers that have nothing to do with it must keep theirs.

They have BFD at 3 x 100 ms. The control has as many routes in the backbone, under 100 RDs."""

import socket

import pytest
from large_tables import harm_beside_a_large_backbone

pytestmark = pytest.mark.long


def reset_sessions(_site, reflector):
    for stream, _ in list(reflector.streams.values()):
        stream.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("rds", [180_000, 100], ids=["many_rds", "control"])
def test_a_reflectors_restart_resets_no_customer(world, rds):
    assert harm_beside_a_large_backbone(world, 180_000, rds, True, reset_sessions) == {}
