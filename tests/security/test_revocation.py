"""A stolen key, before and after `perch revoke`."""

import http.server
import random
import shutil
import ssl
import subprocess
import threading

import pytest
from intruder import FABRIC_PORT, HELLO, bare_header, hello, reply_to, tls_context
from perch_program import BIN, Perch
from target import shared_target, target  # noqa: F401
from test_nodes import Owner
from world import eventually


def revoke(target, arguments):
    """Returns when every node has taken up the list. They read it from the site's folder."""
    def lists_taken():
        return [(target.world.folder / f"{name}.log").read_text().count("event=revocations count") for name in target.site.processes]

    before = lists_taken()
    target.world.run(f"perch revoke site {arguments}")
    eventually(lambda: all(now > earlier for now, earlier in zip(lists_taken(), before)))


def test_a_revoked_key_loses_its_connections_and_seals_and_gets_no_new_ones(target):
    owner, (name, address) = Owner(target, target.victim), target.rogue()

    def connect():
        return tls_context(target.key_of(name)).wrap_socket(target.connect(address, "controller-0", FABRIC_PORT))

    stream, speaker = connect(), owner.speaker(name, address)
    stream.sendall(hello(name, "host", address))
    assert stream.recv(4096)
    sender = random.getrandbits(64)
    with target.dropped(owner.gate, "stale_epoch"):  # so its seal was taken for good
        speaker.send(speaker.sealed(owner.next_header(sender=sender), owner.frame()))

    revoke(target, name)
    stream.settimeout(20)
    for _ in range(1000):  # the leader would go on greeting it, ten times a second
        if not stream.recv(4096):
            break
    else:
        pytest.fail("its stream is still open")
    assert reply_to(connect(), hello(name, "host", address)) == b""
    with target.dropped(owner.gate, "unknown_sender"):
        speaker.send(speaker.sealed(owner.next_header(sender=sender), owner.frame()))
    certificate = target.key_of(name).read_text().partition("END PRIVATE KEY-----\n")[2]
    with target.dropped(owner.gate, "bad_certificate"):
        speaker.send(bare_header(HELLO) + ssl.PEM_cert_to_DER_cert(certificate))


def test_a_controller_goes_on_with_a_new_key_and_its_old_one_is_kept_out_of_etcd(target):
    site, stolen = target.site, target.world.folder / "stolen.pem"
    address = site.addresses["controller-0"]
    shutil.copy(target.key_of("controller-0"), stolen)

    def gets_in(pem, port):
        try:
            connection = tls_context(pem).wrap_socket(target.connect(address, "controller-0", port))
        except (ssl.SSLError, ConnectionError):
            return False
        return b"etcdserver" in reply_to(connection, b"GET /version HTTP/1.0\r\n\r\n")

    assert gets_in(stolen, 7479)
    target.world.run("perch renew site controller-0; perch revoke site controller-0 --earlier")
    site.kill("controller-0")
    site.start("controller-0")
    eventually(lambda: '"healthy"' in site.perch("status --json", check=False))
    for port in 7479, 7478:
        assert gets_in(target.key_of("controller-0"), port) and not gets_in(stolen, port)


@pytest.fixture
def folder(tmp_path):
    for name in "ams", "other":
        Perch()("init", tmp_path / name, "--site", "ams", "--controller", "c0=127.0.0.1", "--host", "a=127.0.0.2", "--host", "b=127.0.0.3")
    return tmp_path / "ams"


def complaint(node):
    return subprocess.run([BIN / "perchd", "host", "--check", "--config", node / "node.yaml"], capture_output=True, text=True).stderr


def test_revocations_at_the_same_time_are_all_on_the_list(folder):
    names = [f"h{n}" for n in range(12)]
    Perch()("add-node", folder, "--host", *(f"{name}=127.0.1.{n + 1}" for n, name in enumerate(names)))
    commands = [subprocess.Popen(Perch().command("revoke", folder, name), stdout=subprocess.DEVNULL) for name in names]
    assert [command.wait() for command in commands] == [0] * len(names)
    assert [name for name in names if "revoked" not in complaint(folder / name)] == []


def test_earlier_spares_the_present_certificate_after_a_renewal_that_was_cut_short(folder):
    Perch()("renew", folder, "a")
    present = (folder / "a/node.pem").read_text()
    Perch()("renew", folder, "a")
    (folder / "a/node.pem").write_text(present)
    Perch()("revoke", folder, "a", "--earlier")
    assert complaint(folder / "a") == ""


def test_the_list_is_a_standard_one_that_only_grows_and_only_the_authority_can_make(folder):
    old = (folder / "a/node.pem").read_text()
    Perch()("renew", folder, "a")
    Perch()("revoke", folder, "a", "--earlier")
    assert complaint(folder / "a") == ""
    Perch()("revoke", folder, "b")
    assert "revoked" in complaint(folder / "b")
    Perch()("renew", folder, "b")
    assert complaint(folder / "b") == ""

    (folder / "a/node.pem").write_text(old)
    assert "revoked" in complaint(folder / "a")
    verdict = subprocess.run(["openssl", "verify", "-crl_check", "-CAfile", folder / "a/ca.pem", "-CRLfile", folder / "revoked.pem",
                              folder / "a/node.pem"], capture_output=True, text=True)
    assert "certificate revoked" in verdict.stderr

    Perch()("add-node", folder, "--host", "c=127.0.0.4")
    assert (folder / "c/revoked.pem").read_text() == (folder / "revoked.pem").read_text()
    Perch()("revoke", folder.parent / "other", "a")
    shutil.copy(folder.parent / "other/revoked.pem", folder / "c")
    assert "not a revocation list of this site" in complaint(folder / "c")


def test_no_token_is_shown_to_a_revoked_controller(folder):
    Perch()("revoke", folder, "c0")
    with http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler) as server:
        server.socket = tls_context(folder / "c0/node.pem", ssl.PROTOCOL_TLS_SERVER).wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        said = Perch(folder / "admin.yaml", f"127.0.0.1:{server.server_port}")("nodes", exits=1).stderr
        server.shutdown()
    assert "its certificate is not that of a controller of ams" in said
