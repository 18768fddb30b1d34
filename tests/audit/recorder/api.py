"""The two ways to talk to a site: docs/api.md and docs/cli.md."""

import http.client
import json
import ssl
import subprocess

import yaml

from .. import plan

API_PORT = 7480


class Api:
    def __init__(self, site):
        self._perch = site.programs / "perch"
        self._config = site.scratch / "site" / "admin.yaml"
        admin = yaml.safe_load(self._config.read_text())["sites"][0]
        self._trust = ssl.create_default_context(cadata=admin["ca"])
        self._headers = {"Authorization": f"Bearer {admin['token']}"}

    def ask(self, controller, method, path, body=None, patience_s=3):
        """Sends one request, once. The status is 0 if it was never sent, and None if it got no answer."""
        connection = http.client.HTTPSConnection(plan.ADDRESS[controller], API_PORT, timeout=patience_s,
                                                 context=self._trust)
        try:
            connection.connect()
        except OSError:
            connection.close()
            return 0, None
        try:
            connection.request(method, f"/v1/{path}", body and json.dumps(body), self._headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            return None, None
        finally:
            connection.close()

    def get(self, path):
        """What any controller answers, or None."""
        for controller in plan.CONTROLLERS:
            status, answer = self.ask(controller, "GET", path, patience_s=0.5)
            if status == 200:
                return answer
        return None

    def perch(self, *arguments):
        return subprocess.run([self._perch, "--config", self._config, *arguments], capture_output=True, text=True)
