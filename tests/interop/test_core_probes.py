"""What the I/O nodes' probes ask of a Linux gateway."""

import re

import pytest
from backbone import Backbone
from routers import Bird
from world import REAL_ROOT, eventually

# An echo's number is below 8 only once an earlier one has come back to the node.
COUNT_ECHOES = """table ip probes { chain forward { type filter hook forward priority 0
    udp dport 3785 @th,144,8 < 8 counter; }; }"""


@pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")
@pytest.mark.parametrize("fast_path", ["udp", "auto", "xdp"])
def test_a_gateway_with_strict_urpf_returns_the_gates_echoes(world, fast_path):
    backbone = Backbone(world, Bird, hosts=2, io_apart=True, fast_path=fast_path)
    gateway = backbone.reflector.machine
    gateway.run("echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter")
    gateway.run("nft -f -", stdin=COUNT_ECHOES)
    backbone.add_customer("acme")
    backbone.start()
    eventually(lambda: int(re.findall(r"packets (\d+)", gateway.run("nft list table ip probes"))[0]) >= 20)
