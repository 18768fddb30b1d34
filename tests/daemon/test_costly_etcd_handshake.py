"""A stranger with no key shows etcd's ports a chain whose issuers have huge RSA keys."""

import os
import random
import signal
import socket
import ssl
import threading
import time
from contextlib import ExitStack

import pytest
from controller_site import SITE, eventually, site  # noqa: F401
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

PEM = serialization.Encoding.PEM


def der(tag, *parts):
    body = b"".join(parts)
    return bytes([tag]) + (bytes([len(body)]) if len(body) < 128 else b"\x81" + bytes([len(body)]) if len(body) < 256 else b"\x82" + len(body).to_bytes(2)) + body


RSA, SHA256_RSA = (der(0x30, der(6, bytes.fromhex("2a864886f70d0101" + last)), der(5)) for last in ("01", "0b"))


def certificate(subject, issuer, key, signature, *extensions):
    name = lambda text: der(0x30, der(0x31, der(0x30, der(6, b"\x55\4\3"), der(12, text))))
    body = der(0x30, der(0xa0, der(2, b"\2")), der(2, bytes([random.randrange(1, 127)])), SHA256_RSA, name(issuer),
               der(0x30, der(0x17, b"200101000000Z"), der(0x17, b"450101000000Z")), name(subject), key, *extensions)
    return ssl.DER_cert_to_PEM_cert(der(0x30, body, SHA256_RSA, der(3, b"\0" + signature)))


def costly_chain(size, *extensions):
    key = ec.generate_private_key(ec.SECP256R1())
    own = key.public_key().public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
    is_authority = der(0xa3, der(0x30, der(0x30, der(6, b"\x55\x1d\x13"), der(4, der(0x30, der(1, b"\xff"))))))
    huge = der(0x30, RSA, der(3, b"\0" + der(0x30, der(2, b"\x7f" + random.randbytes(size - 2) + b"\1"), der(2, b"\x7f\xff\xff\xff"))))
    return (key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()).decode()
            + certificate(b"leaf", b"middle", own, b"\1" + random.randbytes(size - 1), *extensions)
            + certificate(b"middle", b"root", huge, b"\1", is_authority))


@pytest.mark.alone
@pytest.mark.parametrize("size, version", [(256, "TLSv1_3"), (30000, "TLSv1_3"), (30000, "TLSv1_2")])  # the first is the control
def test_a_strangers_handshakes_with_etcd_cost_the_site_no_leader(site, size, version):
    site.await_leader()
    site.perch("apply", "-f", "-", text=SITE)
    (site.folder / "chain.pem").write_text(costly_chain(size))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.maximum_version = ssl.TLSVersion[version]
    tls.set_ciphers("DEFAULT:@SECLEVEL=0")
    tls.load_cert_chain(site.folder / "chain.pem")
    stop, made = threading.Event(), []

    def knock(controller):
        while not stop.wait(0.02):  # 50 a second at most
            try:
                with tls.wrap_socket(socket.create_connection((controller.address, 7478), timeout=3)):
                    made.append(1)
            except OSError:
                pass

    before = site.perch("status", "--json")["generation"]
    threads = [threading.Thread(target=knock, args=[controller]) for controller in site]
    for thread in threads:
        thread.start()
    seen = []
    try:
        until = time.monotonic() + 20
        while time.monotonic() < until:
            seen.append(site.perch("status", "--json", check=False).get("generation"))
            time.sleep(0.2)
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    assert set(seen) == {before}, (len(made), seen)


def test_a_member_whose_proxy_is_killed_resumes_on_its_disk(site):
    before, proxy = site[1].member_id(), site[1].child_pid("etcd-proxy")
    os.kill(proxy, signal.SIGKILL)
    eventually(lambda: not os.path.exists(f"/proc/{proxy}"))
    site.await_whole()
    assert site[1].member_id() == before


@pytest.mark.parametrize("addresses", [1, 600])
def test_handshakes_that_are_never_finished_keep_no_controller_out(site, addresses):
    site.await_whole()
    with ExitStack() as held:
        for n in range(600):
            source = f"127.250.{n % addresses >> 7}.{1 + (n % addresses & 127)}", 0
            held.enter_context(socket.create_connection((site[0].address, 7479), source_address=source)).send(b"\x16")
            time.sleep(0.002)
        tls = ssl.create_default_context(cafile=site[0].keys / "ca.pem")
        tls.load_cert_chain(site[0].keys / "node.pem")
        with tls.wrap_socket(socket.create_connection((site[0].address, 7479)), server_hostname="controller.perch") as own:
            own.send(b"GET /version HTTP/1.0\r\n\r\n")
            assert b" 200 " in own.recv(4096)
