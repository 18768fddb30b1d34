import json
from contextlib import closing
from urllib.parse import urlencode

import pytest
from witness import Witness
from world import World


class Probe(Witness):
    def ask(self, method, path, body=None, token=None, via=None):
        """One try, with a fresh ticket if it has none."""
        site = self.site
        via = via or site.status()["leader"]
        if method != "GET" and "ticket=" not in path:
            path += ("&" if "?" in path else "?") + urlencode(self.ask("GET", "ticket", via=via)[1])
        return site.request(site.connect(via, patience_s=12), method, path, body, token)

    def store(self, *customers, options=""):
        return self.site.attempt(f"apply -f - {options}", stdin=json.dumps({"customers": list(customers)}))

    def restart_the_leader(self):
        leader = self.site.status()["leader"]
        self.site.kill(leader)
        self.site.start(leader)

    def problems(self):
        return {problem["kind"]: problem for problem in self.site.status().get("problems", [])}

    def assert_unharmed(self, since=0):
        assert self.resets() == []
        assert [self.traffic.longest_gap_s(each.name, since) < 0.05 for each in self.customers] == [True] * len(self.customers)


@pytest.fixture
def probe(request, tmp_path):
    with closing(World(tmp_path)) as world, closing(Probe(world, customers=("acme", "zenith"), **getattr(request, "param", {}))) as made:
        yield made
