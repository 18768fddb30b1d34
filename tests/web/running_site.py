"""A lab's sites as a browser, Prometheus or a script meets them: over HTTPS, with a token."""

import contextlib
import hashlib
import json
import os
import re
import signal
import ssl
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

import yaml

sys.path.append(str(Path(__file__).parents[1] / "cli"))
from perch_program import ROOT, running_lab


def eventually(check, seconds=60):
    """The first true value of check()."""
    deadline = time.monotonic() + seconds
    while not (value := check()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.1)
    return value


class Site:
    def __init__(self, context):
        self.name, self.ca, self.token = context["name"], context["ca"], context["token"]
        self.urls = [f"https://{address}" + ("" if ":" in address else ":7480") for address in context["api"]]
        self.tls = ssl.create_default_context(cadata=self.ca)

    def fetch(self, url, **options):
        """The status and the text."""
        try:
            with urllib.request.urlopen(urllib.request.Request(url, **options), context=self.tls, timeout=60) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def ask(self, method, path, body=None, token=None):
        """The status and the JSON. Like any client, it tries again while it is refused for lack of a leader."""
        if method != "GET" and "ticket=" not in path:
            path += ("&" if "?" in path else "?") + "ticket=" + self("GET", "/v1/ticket")["ticket"]
        return self.ask_as_it_is(method, path, body, token)

    def ask_as_it_is(self, method, path, body=None, token=None):
        def attempt():
            status, text = self.fetch(self.urls[0] + path, method=method, data=None if body is None else json.dumps(body).encode(),
                                      headers={"Authorization": f"Bearer {token or self.token}"})
            return status != 503 and (status, text if status == 200 and path.startswith("/v1/metrics/") else json.loads(text))
        return eventually(attempt)

    def __call__(self, method, path, body=None):
        status, answer = self.ask(method, path, body)
        assert status == 200, answer
        return answer

    def new_token(self, name, role, **more):
        token = f"perch_{os.urandom(32).hex()}"
        self("POST", "/v1/tokens", {"name": name, "role": role, "sha256": hashlib.sha256(token.encode()).hexdigest(), **more})
        return token

    def nodes(self):
        return {node["name"]: node for node in self("GET", "/v1/nodes")["nodes"]}

    def wait_until_healthy(self):
        eventually(lambda: self.ask("GET", "/v1/status")[1].get("verdict") == "healthy")


class Fleet:
    def __init__(self, file):
        self.file = Path(file)
        self.sites = [Site(context) for context in yaml.safe_load(self.file.read_text())["sites"]]

    def pid_of(self, node):
        """Of this lab's perchd at the node's address."""
        for command in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                words = command.read_text().split("\0")
                if words[0].endswith("/perchd") and self.file.parent in Path(words[3]).parents:
                    if re.search(rf"^address: {node['address']}$", Path(words[3]).read_text(), re.M):
                        return int(command.parent.name)
        raise LookupError(node["name"])

    @contextlib.contextmanager
    def paused(self, *nodes):
        pids = [self.pid_of(node) for node in nodes]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def running_fleet(scenario):
    with running_lab(ROOT / scenario) as perch:
        fleet = Fleet(perch.environment["PERCH_CONFIG"])
        for site in fleet.sites:
            site.wait_until_healthy()
        yield fleet
