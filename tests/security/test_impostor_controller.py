"""Another machine answers at the address of a controller that is down."""

import socket
import ssl
import sys
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest
from intruder import tls_context
from perch_site import Site
from world import World, eventually

sys.path.append(str(Path(__file__).parents[1] / "daemon"))
from test_costly_etcd_handshake import costly_chain, der  # noqa: E402

ETCD_PORTS = 7478, 7479


class Impostor:
    """Notes for each caller whether it went on to say anything, which it would not to a server that it refuses."""

    def __init__(self, world, address, pem):
        self.calls, self._tls = [], tls_context(side=ssl.PROTOCOL_TLS_SERVER)
        self._tls.set_ciphers("DEFAULT:@SECLEVEL=0")
        self._tls.maximum_version = ssl.TLSVersion.TLSv1_2
        self._tls.set_alpn_protocols(["h2"])
        self._tls.load_cert_chain(pem)
        self._listeners = [world.socket(socket.AF_INET, socket.SOCK_STREAM) for _ in ETCD_PORTS]
        for listener, port in zip(self._listeners, ETCD_PORTS):
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            eventually(lambda: self._binds(listener, (address, port)))
            listener.listen()
            threading.Thread(target=self._accept, args=[listener, port], daemon=True).start()

    @staticmethod
    def _binds(listener, endpoint):
        with suppress(OSError):
            return listener.bind(endpoint) is None
        return False

    def _accept(self, listener, port):
        with suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=[listener.accept()[0], port], daemon=True).start()

    def _serve(self, connection, port):
        was_told = False
        with suppress(OSError), self._tls.wrap_socket(connection, server_side=True) as stream:
            was_told = bool(stream.recv(1))
        self.calls.append((port, was_told))

    def close(self):
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()


@pytest.fixture
def site(tmp_path):
    with closing(World(tmp_path)) as world:
        site = Site(world, hosts=0, io_nodes=0, controllers=3)
        eventually(lambda: all(node.get("voting") for node in site.json("nodes")["nodes"]))
        yield site


def cpu_s(site, name):
    """Of the controller and its children."""
    pids = [site.processes[name].pid()]
    pids += "".join(task.read_text() for task in Path(f"/proc/{pids[0]}/task").glob("*/children")).split()
    return sum(int(ticks) for pid in pids for ticks in Path(f"/proc/{pid}/stat").read_text().split()[13:15]) / 100


def test_a_costly_chain_costs_those_who_call_it_nothing(site):
    site.kill("controller-2")
    chain = site.world.folder / "chain.pem"
    address = der(0x30, der(0x87, socket.inet_aton(site.addresses["controller-2"])))
    chain.write_text(costly_chain(30000, der(0xa3, der(0x30, der(0x30, der(6, b"\x55\x1d\x11"), der(4, address))))))
    before, since = cpu_s(site, "controller-0"), time.monotonic()
    with closing(Impostor(site.world, site.addresses["controller-2"], chain)) as impostor:
        time.sleep(5)
        assert (cpu_s(site, "controller-0") - before) / (time.monotonic() - since) < 0.5
        assert impostor.calls
        eventually(lambda: site.perch("token create noc --role operator --out noc.yaml"))


def test_a_revoked_key_is_told_nothing_even_if_its_member_cannot_be_removed(site):
    """So it is when the thief leads Raft and ignores that change. Here there is no quorum to make it."""
    site.kill("controller-1", "controller-2")
    with closing(Impostor(site.world, site.addresses["controller-2"], site.world.folder / "site/controller-2/node.pem")) as thief:
        eventually(lambda: {(port, True) for port in ETCD_PORTS} <= set(thief.calls))
        site.perch("revoke site controller-2")
        eventually(lambda: thief.calls[-30:] == [(7478, False)] * 30, within_s=15)


def test_an_earlier_key_that_is_revoked_is_told_nothing(site):
    stolen = site.world.folder / "stolen.pem"
    site.world.run(f"cp site/controller-2/node.pem {stolen}")
    site.perch("renew site controller-2")
    site.kill("controller-2")
    site.start("controller-2")
    eventually(lambda: all(node.get("voting") for node in site.json("nodes")["nodes"]))
    eventually(lambda: site.world.run("grep -o 'BEGIN CERT' /run/controller-0/record.json").count("\n") == 4)
    site.kill("controller-1", "controller-2")
    site.perch("revoke site controller-2 --earlier")
    eventually(lambda: site.world.run("cat /run/controller-0/revoked.pem"))
    with closing(Impostor(site.world, site.addresses["controller-2"], stolen)) as thief:
        eventually(lambda: {port for port, _ in thief.calls} == set(ETCD_PORTS) and len(thief.calls) > 30)
        assert not any(was_told for _, was_told in thief.calls)
