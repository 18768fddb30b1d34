"""The two ways to talk to a site: docs/api.md and docs/cli.md."""

import http.client
import json
import ssl
import subprocess
from urllib.parse import urlencode

from .. import plan


class Api:
    def __init__(self, kit):
        self._kit, self.layout = kit, kit.layout
        self._trust = self.new_trust()
        self._last_to_answer = self.layout.controllers[0]

    def new_trust(self):
        return ssl.create_default_context(cadata=self._kit.admin["ca"])

    def ask(self, node, method, path, body=None, patience_s=3, **options):
        """Sends one request, once. A change that has no ticket is first given an admin's, from the same controller."""
        path = self.with_ticket(node, method, path, patience_s)
        return self.send(node, method, path, body, patience_s, **options) if path else (0, None)

    def with_ticket(self, node, method, path, patience_s):
        """None if it needs one, and none was given."""
        if method == "GET" or "ticket=" in path:
            return path
        status, ticket = self.send(node, "GET", "ticket", patience_s=patience_s)
        return f"{path}{'&' if '?' in path else '?'}{urlencode(ticket)}" if status == 200 else None

    def send(self, node, method, path, body=None, patience_s=3, token="admin", port=plan.API_PORT, trust=None):
        """The status is 0 if it was never sent, and None if it got no answer."""
        address, trust = self.layout.address[node], trust or self._trust
        connection = (http.client.HTTPConnection(address, port, timeout=patience_s) if trust == "no TLS" else
                      http.client.HTTPSConnection(address, port, timeout=patience_s, context=trust))
        headers = {"Authorization": f"Bearer {self._kit.admin['token'] if token == 'admin' else token}"} if token else {}
        try:
            connection.connect()
        except OSError:
            connection.close()
            return 0, None
        try:
            connection.request(method, path if path[0] == "/" else f"/v1/{path}", body and json.dumps(body), headers)
            response = connection.getresponse()
            text = response.read().decode(errors="replace")
            return response.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException):
            return None, None
        finally:
            connection.close()

    def get(self, path, patience_s=0.5):
        """What any controller answers, or nothing."""
        for controller in sorted(self.layout.controllers, key=self._last_to_answer.__ne__):
            status, answer = self.ask(controller, "GET", path, patience_s=patience_s)
            if status == 200:
                self._last_to_answer = controller
                return answer
        return {}

    def perch(self, *arguments, text=None, patience_s=None):
        return subprocess.run([self._kit.programs / "perch", "--config", self._kit.keys / "admin.yaml", *arguments],
                              input=text, capture_output=True, text=True, timeout=patience_s)

    def customers(self):
        """The audit's, and not the lab's; and any borders."""
        customers = self.get("customers?search=audit-").get("customers", [])
        borders = self.get("borders").get("borders") if customers and self._kit.with_borders else []
        return {} if borders is None else {each["name"]: each for each in customers + borders}

    def etcd_leader(self):
        trust = self.new_trust()
        trust.load_cert_chain(self._kit.keys / self.layout.controllers[0] / "node.pem")
        return next((name for name in self.layout.controllers if "etcd_server_is_leader 1" in str(
            self.ask(name, "GET", "/metrics", patience_s=0.5, token=None, port=plan.ETCD_PORT, trust=trust)[1])), None)

    def all_vote(self):
        return sum(node.get("voting", 0) for node in self.get("nodes").get("nodes", [])) == len(self.layout.controllers)

    def is_well(self, border_states=("serving", "recovering")):
        """The guest may be away, or lack a session. A border may wait 75 s for it, which must not prolong any excuse."""
        customers = self.customers()
        regulars = [each for name, each in customers.items() if name != plan.GUEST.name]
        return (len(regulars) == len(self.layout.customers + plan.PAPER + plan.BORDER_NAMES * self._kit.with_borders) and
                all(each["state"] in (border_states if name in plan.BORDER_NAMES else ["serving"]) and each["protected"]
                    for name, each in customers.items()) and
                all(each["established"] == each["sessions"] for each in regulars) and self.all_vote())
