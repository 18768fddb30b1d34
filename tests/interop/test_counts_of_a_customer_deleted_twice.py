"""A deleted customer's last counts are scraped for an hour, also if a restore brings it back and it is deleted anew."""

import re
import socket
import struct
import time
from contextlib import closing

from loopback_site import Site, comes_true, eventually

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


def test_both_lives_of_a_customer_are_billed(tmp_path):
    with Site(tmp_path, hosts=2, io_nodes=2) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 1001), site.customer("bolt", 1002)]},
                   "--wait")
        backup = site.backup()
        send(site, 200)
        site.perch("delete", "customer", "acme")
        eventually(lambda: billed(site) == [200])

        site.start_on_empty_disks()
        site.perch("restore", backup, "--wait")
        send(site, 40)
        eventually(lambda: billed(site) == [40, 200])

        site.perch("delete", "customer", "acme")  # as the restore has undone that
        assert comes_true(lambda: billed(site) == [40, 200], 10), billed(site)
