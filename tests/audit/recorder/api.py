"""The two ways to talk to a site: docs/api.md and docs/cli.md."""

import http.client
import json
import subprocess

from .. import plan

API_PORT = 7480


class Api:
    def __init__(self, site):
        self._perch = site.programs / "perch"

    def ask(self, controller, method, path, body=None, patience_s=3):
        """Sends one request, once. The status is 0 if it was never sent, and None if it got no answer."""
        connection = http.client.HTTPConnection(plan.ADDRESS[controller], API_PORT, timeout=patience_s)
        try:
            connection.connect()
        except OSError:
            return 0, None
        try:
            connection.request(method, f"/v1/{path}", body and json.dumps(body))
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
        addresses = ",".join(plan.ADDRESS[name] for name in plan.CONTROLLERS)
        return subprocess.run([self._perch, "--api", addresses, *arguments], capture_output=True, text=True)
