"""A branch has gone over its `limits.routes`. The operator raises it, as the status advises."""

import time
from contextlib import closing

import backbone
import pytest
from scripted_router import plain_update
from scripted_site import Network, seconds_until, vpn
from world import eventually

pytestmark = pytest.mark.long


def routes_after_the_apply(world, monkeypatch, has_partner):
    monkeypatch.setattr(backbone, "sharing_targets", lambda config: config)
    with closing(Network(world)) as net:
        shared = [{"target": "64500:1", "with": ["payroll"]}] if has_partner else []
        head = net.add("head", "20.0.0.0/24", tenant="acme", vpn=vpn(1, shared_targets=shared))
        branch = net.add("branch", tenant="acme", limits={"routes": 100}, vpn=vpn(1, shared_targets=shared))
        net.start()
        eventually(lambda: len(branch.router.prefixes()) == 1)
        more = [f"30.0.{n}.0/24" for n in range(200)]
        head.router.offer("more", plain_update(more, [head.neighbour["asn"]], head.theirs))
        eventually(lambda: not branch.router.prefixes())
        time.sleep(2)

        branch.config["limits"]["routes"] = 100_000
        net.apply()
        seconds_until(lambda: len(branch.router.prefixes()) == 201, 10)
        print(net.site.perch("status", check=False))
        return len(branch.router.prefixes())


def test_routes_return_when_the_limit_is_raised(world, monkeypatch):
    assert routes_after_the_apply(world, monkeypatch, has_partner=True) == 201


def test_control_with_no_partner(world, monkeypatch):
    assert routes_after_the_apply(world, monkeypatch, has_partner=False) == 201
