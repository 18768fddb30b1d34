"""Attacks on the API of a site with three controllers, so that most requests pass through a follower."""

import gzip
import http.client
import itertools
import json
import os
import re
import signal
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import yaml
from intruder import dribble, reply_to
from perch_program import ROOT, Perch, running_lab
from world import eventually

MD5_PASSWORD = "correct-horse-battery"
BAKERY = f"""\
customers:
  - name: bakery
    circuits: [{{name: shop, vni: 999999, switches: [127.0.0.1], addresses: [10.0.0.1/30]}}]
    neighbours: [{{address: 10.0.0.2, asn: 65001, md5_password: {MD5_PASSWORD}}}]
"""


def site_in(perch):
    return yaml.safe_load(Path(perch.environment["PERCH_CONFIG"]).read_text())["sites"][0]


class Site:
    def __init__(self, admin, folder):
        self.admin, self._folder, self._serial = admin, folder, itertools.count()
        self.lab_folder = Path(admin.environment["PERCH_CONFIG"]).parent
        self.controllers = [address.split(":")[0] for address in site_in(admin)["api"]]
        self.tls = ssl.create_default_context(cadata=site_in(admin)["ca"])

    def holder(self, role, *options):
        name = f"{role}-{next(self._serial)}"
        self.admin("token", "create", name, "--role", role, *options, "--out", self._folder / name)
        return name, Perch(self._folder / name)

    def connect(self, controller=0):
        address = self.controllers[controller]
        return self.tls.wrap_socket(socket.create_connection((address, 7480)), server_hostname=address)

    def statuses(self, who, method, path, body=None, **headers):
        """Of every controller."""
        token = site_in(who)["token"] if isinstance(who, Perch) else who
        found = set()
        for address in self.controllers:
            connection = http.client.HTTPSConnection(address, 7480, context=self.tls, timeout=60)
            target = path if method == "GET" else f"{path}?ticket={self.ticket()}"
            connection.request(method, target, body, headers | ({"Authorization": f"Bearer {token}"} if token else {}))
            found.add(connection.getresponse().status)
        return found

    def ticket(self):
        connection = http.client.HTTPSConnection(self.controllers[0], 7480, context=self.tls, timeout=60)
        connection.request("GET", "/v1/ticket", headers={"Authorization": f"Bearer {site_in(self.admin)['token']}"})
        return json.load(connection.getresponse())["ticket"]

    def audit(self):
        return [(row["who"], row["status"], row["request"]) for row in self.admin.json("audit")["entries"]]


@pytest.fixture(scope="module")
def running_site(tmp_path_factory):
    with running_lab(ROOT / "tests/cli/site.yaml") as admin:
        yield Site(admin, tmp_path_factory.mktemp("tokens"))


@pytest.fixture
def site(running_site):
    eventually(lambda: running_site.admin.json("status", exits=None)["controllers"]["ready"] == 3)
    yield running_site
    running_site.admin("delete", "customer", "bakery")


# ---- Tokens

READS = ["/v1/status", "/v1/nodes", "/v1/config", "/v1/site", "/v1/customers", "/v1/events", "/v1/moves", "/v1/drains"]
ADMINS_ONLY = [("POST", "/v1/apply"), ("DELETE", "/v1/site"), ("DELETE", "/v1/customers/branch-0"), ("DELETE", "/v1/nodes/host-0"),
               ("GET", "/v1/tokens"), ("POST", "/v1/tokens"), ("DELETE", "/v1/tokens/admin"), ("GET", "/v1/audit"),
               ("GET", "/v1/backup"), ("POST", "/v1/restore"), ("POST", "/v1/rollback"), ("POST", "/v1/confirm")]


def test_without_a_token_there_is_nothing_to_be_had(site):
    admins_hash = yaml.safe_load((site.lab_folder / "controller-0.yaml").read_text())["admin_token_sha256"]
    for token in (None, "perch_" + "0" * 64, admins_hash):
        for method, path in [("GET", "/v1/status"), ("GET", "/v1/customers/branch-0/show/routes"), ("GET", "/v1/nothing"), *ADMINS_ONLY]:
            assert site.statuses(token, method, path) == {401}
    assert site.statuses(None, "GET", "/v1/status", **{"Perch-Forwarded": "1"}) == {401}
    assert site.statuses(site.admin, "GET", "/v1/etcd") == {403}
    assert b"HTTP" not in reply_to(socket.create_connection((site.controllers[0], 7480)), b"GET /v1/status HTTP/1.1\r\n\r\n")


def test_a_customer_reads_its_own_sandbox_and_no_other(site):
    _, customer = site.holder("customer", "--customer", "branch-0")
    assert customer.json("show", "peers", "branch-0")["peers"]
    assert "branch-0" in customer("get", "customer", "branch-0").stdout
    for name in ("branch-1", "nobody"):
        assert "only read its own" in customer("show", "routes", name, exits=1).stderr
        assert site.statuses(customer, "GET", f"/v1/customers/{name}") == {403}
    for path in ("branch-0/../branch-1", "branch-0%2F..%2Fbranch-1", "branch-0/show/..%2F..%2Fbranch-1", "branch-0%00/show/peers"):
        assert site.statuses(customer, "GET", f"/v1/customers/{path}") <= {403, 404}
    for method, path in [*(("GET", path) for path in READS), *ADMINS_ONLY, ("POST", "/v1/customers/branch-0/move"), ("POST", "/v1/drain")]:
        assert site.statuses(customer, method, path) == {403}, path


def test_a_customers_token_does_not_open_a_later_customer_of_that_name(site):
    site.admin("apply", "-f", "-", stdin=BAKERY)
    _, customer = site.holder("customer", "--customer", "bakery")
    customer("get", "customer", "bakery")
    site.admin("delete", "customer", "bakery")
    eventually(lambda: site.admin("apply", "-f", "-", stdin=BAKERY))
    customer("get", "customer", "bakery", exits=1)


def test_an_operator_operates_but_does_not_configure(site):
    name, operator = site.holder("operator")
    operator("drain", "host-0")
    operator("undrain", "host-0")
    assert all(site.statuses(operator, "GET", path) == {200} for path in READS)
    assert all(site.statuses(operator, *request) == {403} for request in ADMINS_ONLY)
    assert {(name, 200, "POST /v1/drain nodes=host-0"), (name, 403, "POST /v1/apply")} <= set(site.audit())


def test_tokens_revocations_and_the_audit_log_outlive_the_leader(site):
    (_, kept), (name, revoked) = site.holder("operator"), site.holder("admin")
    revoked("apply", "-f", "-", stdin=BAKERY)
    site.admin("token", "revoke", name)
    assert site.statuses(revoked, "GET", "/v1/status") == {401}
    assert "last admin" in site.admin("token", "revoke", "admin", exits=1).stderr

    leader = site.admin.json("status")["leader"]
    config = f"{site.lab_folder}/{leader}.yaml".encode()
    pid = int(subprocess.check_output(["pgrep", "-f", config]))
    os.kill(pid, signal.SIGSTOP)
    try:
        eventually(lambda: kept.json("status", exits=None).get("leader") not in (None, leader))
        assert "no such token" in revoked("nodes", exits=1).stderr
        assert any(who == name and what.endswith("created=bakery") for who, _, what in site.audit())
    finally:
        os.kill(pid, signal.SIGCONT)


def test_taking_a_backup_is_recorded(site):
    name, admin = site.holder("admin")
    assert site.statuses(admin, "GET", "/v1/backup") == {200}
    assert (name, 200, "GET /v1/backup with passwords") in site.audit()
    site.admin("token", "revoke", name)


def test_the_audit_log_cannot_be_told_where_a_request_came_from(site):
    name, operator = site.holder("operator")
    site.statuses(operator, "POST", "/v1/undrain", '{"nodes": ["host-0"]}', **{"Perch-Forwarded": "192.0.2.66"})
    assert [row["from"] for row in site.admin.json("audit")["entries"] if row["who"] == name] == ["127.0.0.1"] * 3


def test_no_secret_is_in_any_output_or_log_and_no_token_on_any_disk(site):
    name, operator = site.holder("operator")
    tokens = [site_in(perch)["token"] for perch in (site.admin, operator)]
    results = [site.admin("diff", "-f", "-", stdin=BAKERY, exits=None), site.admin("apply", "--wait", "-f", "-", stdin=BAKERY)]
    assert "bakery" in results[0].stdout
    for bad in (BAKERY.replace(MD5_PASSWORD, MD5_PASSWORD * 9), BAKERY.replace("md5_password:", "md5_password"),
                BAKERY.replace("md5_password: ", "md5_password:"), BAKERY.replace("md5_password: ", "md5_password: a,"),
                BAKERY.replace(MD5_PASSWORD, f"[{MD5_PASSWORD}]"), BAKERY.replace(MD5_PASSWORD, f"*{MD5_PASSWORD}")):
        results.append(site.admin("apply", "-f", "-", stdin=bad, exits=2))
    for command in ("get config", "get customer bakery", "show peers bakery", "events", "history", "audit", "token list", "whoami"):
        results += [site.admin(*command.split()), site.admin(*command.split(), "--json")]
    said = "".join(result.stdout + result.stderr for result in results)
    logs = "".join(log.read_text() for log in site.lab_folder.glob("logs/*.log"))
    assert name in said and f"name={name}" in logs
    assert [secret for secret in (*tokens, MD5_PASSWORD, "PRIVATE KEY") if secret in said + logs] == []

    wal = b"".join(file.read_bytes() for file in site.lab_folder.glob("controller-0/**/*.wal"))
    assert name.encode() in wal and not any(token.encode() in wal for token in tokens)


# ---- Abuse


def test_oversized_requests_are_turned_away_unread(site):
    _, customer = site.holder("customer", "--customer", "branch-0")

    def status(who, length):
        token = site_in(who)["token"] if who else ""
        head = f"POST /v1/apply?ticket={site.ticket()} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n"
        return int(reply_to(site.connect(), head.encode()).split()[1])

    assert [status(site.admin, 1 << 40), status(None, 100 << 20), status(customer, 100 << 20)] == [413, 401, 403]
    bomb = gzip.compress(bytes(200 << 20))
    assert site.statuses(None, "POST", "/v1/apply", bomb[:4000], **{"Content-Encoding": "gzip"}) == {401}
    assert site.statuses(site.admin, "POST", "/v1/apply", bomb, **{"Content-Encoding": "gzip"}) == {413}


@pytest.mark.parametrize("start, more", [(b"GET /", b"a"), (b"GET /v1/status HTTP/1.1\r\n", b"a: b\r\n"),
                                         (b"POST /v1/apply HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", b"1")])
def test_a_request_without_end_is_cut_off(site, start, more):
    with site.connect() as connection, pytest.raises(OSError):
        connection.sendall(start)
        for _ in range(1 << 20):
            connection.sendall(more * 10_000)


def test_a_stranger_gets_one_request_for_each_handshake(site):
    """Handshakes are rationed, so false tokens are too. A good token keeps its connection, at a follower as well."""
    def answers(controller, path, tokens):
        with site.connect(controller) as connection:
            connection.settimeout(20)
            connection.sendall("".join(f"GET {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n" for token in tokens).encode())
            return re.findall(rb"HTTP/1.1 (\d+) ", b"".join(iter(lambda: connection.recv(1 << 16), b"")))

    good, false = site_in(site.admin)["token"], [f"perch_{number:064}" for number in range(50)]
    for controller in range(3):
        assert answers(controller, "/v1/whoami", false) == [b"401"]
        assert answers(controller, "/", false) == [b"200"]
        assert answers(controller, "/v1/whoami", [good] * 3 + false) == [b"200"] * 3 + [b"401"]


def test_slow_and_idle_connections_are_dropped_and_keep_nobody_out(site):
    with ThreadPoolExecutor() as pool:
        slow = [pool.submit(dribble, site.connect(), b"GET /v1/status HTTP/1.1\r\nSlow: " + b"z" * 600),
                pool.submit(dribble, site.connect(), b"POST /v1/drain HTTP/1.1\r\nContent-Length: 600\r\n\r\n" + b" " * 600)]
        assert not any(attempt.result() for attempt in slow)
    idle = [socket.create_connection((site.controllers[0], 7480)) for _ in range(900)]
    assert site.admin("--api", site.controllers[0], "whoami")
    assert all(reply_to(connection, b"") == b"" for connection in idle)


@pytest.mark.parametrize("request_", [
    b"\0\xff\r\n\r\n", b"GET\r\n\r\n", b"GET /v1/status HTTP/9\r\n\r\n", b"GET /" + b"%" * 8000 + b" HTTP/1.1\r\nTOKEN\r\n",
    b"GET /v1/%0d%0aX:y HTTP/1.1\r\nTOKEN\r\n", b"GET /v1/customers/%ff%fe HTTP/1.1\r\nTOKEN\r\n",
    b"GET /v1/status HTTP/1.1\r\nRange: bytes=" + b"0-," * 2000 + b"x\r\n\r\n", b"PRI * HTTP/1.1\r\nContent-Length: 99\r\n\r\n",
    b"POST /v1/drain?TICKET HTTP/1.1\r\nContent-Length: -1\r\nTOKEN\r\n", b"POST /v1/drain?TICKET HTTP/1.1\r\nTransfer-Encoding: chunked\r\nTOKEN\r\nzz\r\n",
    b"POST /v1/drain?TICKET HTTP/1.1\r\nContent-Length: 60000\r\nTOKEN\r\n" + b"[" * 60000,
    b"POST /v1/apply?TICKET HTTP/1.1\r\nContent-Length: 60000\r\nTOKEN\r\n" + b"[" * 60000,
    b'POST /v1/tokens?TICKET HTTP/1.1\r\nContent-Length: 24\r\nTOKEN\r\n{"name":[1],"role":null}'], ids=lambda text: repr(text[:40]))
def test_malformed_requests_get_a_4xx(site, request_):
    text = request_.replace(b"TOKEN", f"Authorization: Bearer {site_in(site.admin)['token']}\r\n".encode())
    text = text.replace(b"TICKET", f"ticket={site.ticket()}".encode())
    for controller in range(3):
        reply = reply_to(site.connect(controller), text)
        assert reply.startswith(b"HTTP/1.1 4") and not reply.startswith(b"HTTP/1.1 428")
