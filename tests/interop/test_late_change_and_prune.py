"""A try that arrives late must not undo a later, acknowledged change, also where one of the two prunes.

In the first test the try waits on a slow link. In the others its ticket is taken first, and it is sent after the other
change."""

import select
import socket
import threading
from contextlib import suppress

import pytest
from loopback_site import API_PORT, Site, eventually

PEER = "100.64.0.7"


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path) as site:
        site.apply({"site": with_peer(site), "customers": [site.customer("acme", 7), site.customer("bakery", 8)]})
        yield site


def with_peer(site, **more):
    return site.config(True, **more) | {"borders": {"peers": [{"address": PEER}]}}


class SlowLink:
    """A TCP proxy for one connection. While `is_open` is clear, what the client sends waits in it."""

    def __init__(self, address):
        self.listener, self.is_open = socket.create_server((address, 0)), threading.Event()
        self.is_open.set()
        threading.Thread(target=self._serve, args=(address,), daemon=True).start()

    def _serve(self, address):
        client, server = self.listener.accept()[0], socket.create_connection((address, API_PORT))
        with self.listener, client, server, suppress(OSError):
            while True:
                for source in select.select([client, server], [], [])[0]:
                    if not (data := source.recv(65536)):
                        return
                    self.is_open.wait()
                    (server if source is client else client).sendall(data)


@pytest.mark.parametrize("prunes", [True, False], ids=["prune", "control_delete"])
def test_a_try_that_timed_out_on_a_slow_link_deletes_no_later_customer(site, prunes):
    connection, link = site.connect(), SlowLink(site.addresses["controller-0"])
    connection.port = link.listener.getsockname()[1]
    ticket = site.call("GET", "/v1/ticket", connection=connection)[1]["ticket"]
    request = (("POST", f"/v1/apply?prune=true&ticket={ticket}", {"customers": [site.customer("acme", 7)]}) if prunes
               else ("DELETE", f"/v1/customers/dairy?ticket={ticket}"))
    link.is_open.clear()
    connection.sock.settimeout(1)
    with pytest.raises(TimeoutError):
        site.call(*request, connection=connection)
    site.apply({"customers": [site.customer("dairy", 9)]})
    link.is_open.set()
    eventually(lambda: len(site.json("audit")["entries"]) == 3)
    assert "dairy" in site.customers(), site.perch("audit")


def test_a_late_prune_keeps_a_customer_that_was_created_after_it(site):
    ticket = site.ticket()
    site.apply({"customers": [site.customer("dairy", 9)]})
    answer = site.call("POST", f"/v1/apply?prune=true&ticket={ticket}", {"customers": [site.customer("acme", 7)]})
    assert "dairy" in site.customers(), answer


def test_a_late_apply_does_not_bring_back_a_pruned_customer(site):
    ticket = site.ticket()
    assert site.apply({"customers": [site.customer("acme", 7)]}, "--prune")["deleted"] == ["bakery"]
    answer = site.call("POST", f"/v1/apply?ticket={ticket}", {"customers": [site.customer("bakery", 8, max_paths=2)]})
    assert "bakery" not in site.customers(), answer


def test_a_late_apply_of_the_site_does_not_enable_a_border_s_peer(site):
    ticket = site.ticket()
    site.perch("disable", "border:a", PEER)
    answer = site.call("POST", f"/v1/apply?ticket={ticket}", {"site": with_peer(site, hold_s=12)})
    assert site.json("get", "site")["config"]["borders"]["peers"][0].get("shutdown"), answer


def test_control_a_late_delete_keeps_a_customer_that_was_created_after_it(site):
    ticket = site.ticket()
    site.apply({"customers": [site.customer("dairy", 9)]})
    assert site.call("DELETE", f"/v1/customers/dairy?ticket={ticket}")[0] == 409
    assert "dairy" in site.customers()


def test_control_a_late_apply_does_not_bring_back_a_deleted_customer(site):
    ticket = site.ticket()
    site.perch("delete", "customer", "bakery")
    assert site.call("POST", f"/v1/apply?ticket={ticket}",
                     {"customers": [site.customer("bakery", 8, max_paths=2)]})[0] == 409
    assert "bakery" not in site.customers()


def test_control_a_late_apply_does_not_enable_a_customer_s_peer(site):
    ticket = site.ticket()
    site.perch("disable", "acme", "10.0.0.2")
    assert site.call("POST", f"/v1/apply?ticket={ticket}",
                     {"customers": [site.customer("acme", 7, max_paths=2)]})[0] == 409
