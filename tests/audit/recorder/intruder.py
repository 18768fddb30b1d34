"""Tries what docs/security.md forbids, and notes the answers. The checker knows what they should be."""

import itertools
import json
import re
import secrets
import socket
import ssl
import time

from .. import plan
from . import documents, traffic
from .chores import insist, wait_for
from .tokens import new_token


class Intruder:
    def __init__(self, part):
        self._part, self._api, self._layout = part, part.api, part.layout
        self._random = part.schedule.random("intruder")
        self._identities = {each["name"]: each["identity"]
                            for each in insist(lambda: self._api.get("config", 3), 60, "the config")["customers"]}
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._stale_revision = insist(self._create_and_delete, 60, "a customer to come and go")
        self._losses = 0
        insist(self._make_tokens, 60, "tokens")

    def _create_and_delete(self):
        status, answer = self._api.ask(self._controller(), "POST", "apply", documents.change(self._layout, [plan.LONG_GONE], 0))
        return status == 200 and self._api.ask(self._controller(), "DELETE", f"customers/{plan.LONG_GONE}")[0] == 200 and answer["revision"]

    def _make_tokens(self):
        made = [self._new_token(role="customer", customer=plan.CUSTOMERS[0].name), self._new_token(role="operator")]
        if all(made):
            self._customer, self._operator = (token for _, token in made)
            self._turns = itertools.cycle((self._requests() | self._mistakes() | self._connections()).items())
        return all(made)

    def _controller(self):
        return self._random.choice(self._layout.controllers)

    def _new_token(self, **role):
        token, body = new_token(**role)
        return (body["name"], token) if self._api.ask(self._controller(), "POST", "tokens", body)[0] == 200 else None

    def _trust(self, certificate_of=None, newest=ssl.TLSVersion.TLSv1_3):
        trust = self._api.new_trust()
        trust.maximum_version = newest
        if certificate_of:
            trust.load_cert_chain(self._part.kit.keys / certificate_of / "node.pem")
        return trust

    def _requests(self):
        own, other = (each.name for each in plan.CUSTOMERS[:2])
        customer, operator = {"token": self._customer}, {"token": self._operator}
        broken = {"name": plan.PAIR[1], "static_routes": [{"prefix": "10.0.0.1/8"}]}
        lax = {"name": "lax", "policies": [{"name": "only-these", "terms": [{"match": {"prefixes": []}, "action": "accept"}]}]}
        return {
            "no token": ("GET", "config", {"token": None}),
            "a made-up token": ("GET", f"customers/{other}", {"token": f"perch_{'0' * 64}"}),
            "a write with no token": ("POST", "apply", {"token": None, "keys": plan.SHARED[:1]}),
            "a customer reads its own": ("GET", f"customers/{own}", customer),
            "a customer reads another": ("GET", f"customers/{other}", customer),
            "a customer reads one that is not there": ("GET", "customers/nobody", customer),
            "a customer looks into another": ("GET", f"customers/{other}/show/routes", customer),
            "a customer lists all": ("GET", "customers", customer),
            "a customer reads the events": ("GET", "events", customer),
            "a customer writes": ("POST", "apply", customer | {"keys": [own]}),
            "a customer captures": ("POST", f"customers/{own}/capture", customer | {"body": {"gate": "io-0"}}),
            "an operator reads a customer": ("GET", f"customers/{other}", operator),
            "an operator writes": ("POST", "apply", operator | {"keys": plan.SHARED[:1]}),
            "an operator takes a backup": ("GET", "backup", operator),
            "an operator reads the tokens": ("GET", "tokens", operator),
            "an admin reads the config": ("GET", "config", {}),
            "an admin takes a backup": ("GET", "backup", {}),
            "an admin poses as a controller": ("GET", "etcd", {}),
            "a policy has an empty condition": ("POST", "apply?dry_run=true", {"body": {"customers": [lax]}}),
            "half of a document is wrong": ("POST", "apply", {"keys": plan.PAIR[:1], "also": [broken]}),
            "a write is based on an old revision": ("POST", "apply", {"keys": plan.SHARED[:1], "based_on": 1}),
            "a stale file has a deleted customer": ("POST", "apply", {"keys": [plan.LONG_GONE], "based_on": self._stale_revision})}

    def _mistakes(self):
        """Each is a document that would be right but for that."""
        other, circuit = plan.CUSTOMERS[0], documents.circuit(self._layout, plan.CUSTOMERS[1], "bird") | {"vni": plan.FIRST_VNI - 1}
        right = {"name": "newcomer", "circuits": [circuit], "neighbours": [{"address": plan.ROUTER_ADDRESS["bird"], "asn": plan.BIRD_AS}]}
        # With its diff, a dry run is answered during a trial too.
        return {what: ("POST", "apply?dry_run=true&diff=true", {"body": {"customers": [right | mistake]}}) for what, mistake in {
            "a document is right": {}, "a key is unknown": {"neighbors": []},
            "a hold time is too short": {"neighbours": [right["neighbours"][0] | {"hold_s": 2}]},
            "a VNI is another customer's": {"circuits": [circuit | {"vni": other.vni("bird")}]},
            "a route target is another customer's": {"vpn": documents.vpn(other)}}.items()}

    def _connections(self):
        etcd = {"port": plan.ETCD_PORT, "token": None}
        return {
            "no TLS": ("GET", "config", {"trust": "no TLS", "token": self._operator}),
            "TLS 1.2": ("GET", "config", {"trust": self._trust(newest=ssl.TLSVersion.TLSv1_2)}),
            "etcd with no certificate": ("GET", "/version", etcd),
            "etcd with a host's certificate": ("GET", "/version", etcd | {"trust": self._trust("host-0")}),
            "etcd with a controller's certificate": ("GET", "/version", etcd | {"trust": self._trust("controller-0")}),
            "metrics": ("GET", "/metrics", {"port": plan.METRICS_PORT, "token": None})}

    def _try(self, what, method, path, keys=None, also=(), based_on=None, **options):
        if keys:
            value = next(self._part.values)
            options["body"] = {"customers": [*documents.change(self._layout, keys, value)["customers"], *also]}
            options["body"] |= {"based_on": based_on} if based_on else {}
            self._part.diary.write("forbidden_write", what=what, value=value)
        node = self._random.choice(self._layout.nodes) if what == "metrics" else self._controller()
        status, answer = self._api.ask(node, method, path, patience_s=1, **options)
        text = json.dumps(answer)
        named = set(re.findall(r"\baudit-[\w-]+", text)) - set(path.split("/"))
        self._part.diary.write("attempt", what=what, status=status, via=node, password=plan.PASSWORD in text,
                               named=sorted(named)[:2])

    def try_next(self):
        """Tokens are made anew after a loss of disks, as docs/revisions.md says."""
        if (losses := self._part.wait_until_writes_are_safe()) > self._losses and not wait_for(self._make_tokens, 10):
            return
        self._losses = losses
        what, (method, path, options) = next(self._turns)
        self._try(what, method, path, **options)

    def outlive_a_token(self):
        self._part.wait_until_writes_are_safe()
        if made := self._new_token(role="operator"):
            self._try("a new token", "GET", "site", token=made[1])
            if self._api.ask(self._controller(), "DELETE", f"tokens/{made[0]}")[0] == 200:
                self._try("a revoked token", "GET", self._random.choice(["site", "nodes"]), token=made[1])

    def patch_twice(self):
        self._part.wait_until_writes_are_safe()
        if self._part.schedule.is_patching(time.time() - self._part.start):
            return
        first = f"patch/first-{secrets.token_hex(4)}"
        status, _ = self._api.ask(self._controller(), "POST", first, {"note": "audit"})
        if status == 200:
            self._try("a second patch", "POST", "patch/second", body={"note": "audit"})
        if status in (200, 504, None):
            wait_for(lambda: self._give_back(first), 120)

    def _give_back(self, claim):
        """A claim that stayed would keep out `perch patch`."""
        status, answer = self._api.ask(self._controller(), "DELETE", claim)
        if status != 200:
            self._part.diary.write("claim_kept", status=status, said=str(answer)[:200])
        return status == 200

    def pose_as_a_switch(self):
        customer = self._random.choice(self._layout.customers)
        packet = traffic.ip_packet(plan.ROUTER_ADDRESS["bird"], "10.2.0.1", traffic.forbidden(customer, -1))
        datagram = traffic.in_vxlan(customer.vni("bird"), self._identities[customer.name]["mac"], packet)
        for name in self._layout.io_nodes:
            self._socket.sendto(datagram, (self._layout.address[name], plan.VXLAN_PORT))

    def send_garbage(self):
        node = self._random.choice(self._layout.forwarders)
        self._socket.sendto(self._random.randbytes(self._random.randrange(1400)),
                            (self._layout.address[node], self._random.choice([plan.FABRIC_PORT, plan.VXLAN_PORT])))
