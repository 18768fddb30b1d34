"""No token may be told that a customer is protected by a shadow that had stopped before the request was sent."""

import signal
import time

import pytest
from loopback_site import Site

pytestmark = pytest.mark.long


@pytest.mark.parametrize("role", ["provisioner", "operator"], ids=["provisioner", "control_operator"])
def test_a_customer_whose_shadow_has_stopped_is_not_protected(tmp_path, role):
    with Site(tmp_path, hosts=2, io_nodes=2) as site:
        token = site.token(site.new_context("reader", role))
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7)]}, "--wait")
        answers = []
        for _ in range(5):
            site.await_protected()
            time.sleep(1)
            site.await_protected()
            shadow = site.json("get", "customer", "acme")["shadow"]
            site.signal(shadow, signal.SIGSTOP)
            time.sleep(0.02)
            answers.append(site.call("GET", "/v1/customers", token=token)[1]["customers"][0]["protected"])
            site.signal(shadow, signal.SIGCONT)
        assert answers == [False] * 5
