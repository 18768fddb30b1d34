"""A deleted customer is scraped for an hour whichever nodes restart, also after a recovery."""

import re
import socket
import struct
import time
from contextlib import closing

import pytest
from loopback_site import Site, eventually

pytestmark = pytest.mark.long

MAC = bytes.fromhex("020000000003")
ARP = (struct.pack("!II", 8 << 24, 1001 << 8) + b"\xff" * 6 + MAC + bytes.fromhex("08060001080006040001") + MAC
       + bytes([10, 0, 0, 3]) + bytes(6) + bytes([10, 0, 0, 1]) + bytes(18))


def send(site, count):
    site.await_protected()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as switch:
        switch.bind((site.switch, 4789))
        gate = site.addresses[site.json("get", "customer", "acme")["gate"]]
        for _ in range(count):
            switch.sendto(ARP, (gate, 4789))
            time.sleep(0.01)


def billed(site):
    with closing(site.connect()) as link:
        link.request("GET", "/v1/metrics/circuits", headers={"Authorization": f"Bearer {site.token()}"})
        text = link.getresponse().read().decode()
    series = r'(?m)^perch_circuit_received_packets_total\{customer="acme",circuit="shop".*\} (\d+)'
    return sorted(map(int, re.findall(series, text)))


@pytest.mark.known_bug("RD8", "it is scraped no more")
@pytest.mark.parametrize("loses_disks", [pytest.param(False, id="control"), True])
def test_a_deleted_customer_is_scraped_through_a_patch(tmp_path, loses_disks):
    with Site(tmp_path, hosts=2, io_nodes=2) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 1001), site.customer("bolt", 1002)]},
                   "--wait")
        send(site, 200)
        site.perch("delete", "customer", "acme")
        time.sleep(3)
        if loses_disks:
            backup = site.backup()
            site.start_on_empty_disks()
            eventually(lambda: billed(site) == [200])  # the gates have told the blank leader
            site.perch("restore", backup, "--wait")
            time.sleep(5)

        for node in "io-0", "io-1", "controller-0":  # in the order of a patch
            site.await_protected()
            assert billed(site) == [200]
            site.processes[node].terminate()
            site.processes[node].wait()
            site.start(node)
            time.sleep(3)
        site.await_nodes()
        time.sleep(2)
        assert billed(site) == [200], "it is scraped no more"
