"""A follower may pass a node's stream on to the leader. That must let nobody in who could not come directly."""

import ssl

import pytest
from intruder import FABRIC_PORT, hello, message, reply_to, tls_context
from target import shared_target, target  # noqa: F401
from test_revocation import revoke


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def nested(number, body):
    return varint(number << 3 | 2) + varint(len(body)) + body


def relayed(target, name, role, address, certificate_of):
    pem = target.key_of(certificate_of).read_text().partition("END PRIVATE KEY-----\n")[2]
    return message(nested(111, hello(name, role, address)[4:] + nested(2, ssl.PEM_cert_to_DER_cert(pem))))


def connect(target, name, address):
    return tls_context(target.key_of(name)).wrap_socket(target.connect(address, "controller-0", FABRIC_PORT))


def opened(target, follower, request):
    stream = connect(target, *follower)
    stream.settimeout(20)
    stream.sendall(request)
    assert stream.recv(4096)
    return stream


def expect_end(stream):
    with stream:
        for _ in range(100):  # the leader would go on greeting it, ten times a second
            if not stream.recv(4096):
                return
    pytest.fail("the stream is still open")


@pytest.fixture
def follower(target):
    return "controller-0", target.site.addresses["controller-0"]


def test_only_a_controller_relays_and_only_for_the_holder_of_the_certificate(target, follower):
    (name, address), other = target.rogue(), target.rogue()
    honest = relayed(target, name, "host", address, name)
    assert reply_to(connect(target, *follower), honest)
    assert reply_to(connect(target, *other), honest) == b""
    assert reply_to(connect(target, *follower), relayed(target, name, "host", address, other[0])) == b""
    assert reply_to(connect(target, *follower), relayed(target, name, "io", address, name)) == b""


def test_a_relayed_node_cannot_speak_with_the_followers_certificate(target, follower):
    name, address = target.rogue()
    stream = opened(target, follower, relayed(target, name, "host", address, name))
    stream.sendall(hello(follower[0], "controller", follower[1]))
    expect_end(stream)


def test_the_leader_keeps_out_a_revoked_key_that_a_follower_still_accepts(target, follower):
    name, address = target.rogue()
    request = relayed(target, name, "host", address, name)
    stream = opened(target, follower, request)
    revoke(target, name)
    expect_end(stream)
    assert reply_to(connect(target, *follower), request) == b""
