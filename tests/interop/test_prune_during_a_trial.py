"""A prune that is acknowledged with no --confirm-within must not be undone when an earlier trial lapses."""

import json

from loopback_site import Site, eventually


def outcome_of(tmp_path, *command):
    """Whether the command, which asks for bakery to go, succeeds during a trial; and who is left after that trial."""
    with Site(tmp_path) as site:
        only_acme = {"customers": [site.customer("acme", 7)]}
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7), site.customer("bakery", 8)]})
        trial = site.apply(only_acme, "--prune", "--confirm-within", "3s")["revision"]
        result = site.run(*command, text=json.dumps(only_acme))
        eventually(lambda: site.json("history", trial)["confirmation"] != "awaited")
        return result, site.customers()


def test_an_acknowledged_prune_lasts(tmp_path):
    result, customers = outcome_of(tmp_path, "apply", "--prune", "-f", "-")
    assert result.returncode != 0 or customers == ["acme"], result.stdout


def test_control_a_delete_is_refused_or_lasts(tmp_path):
    result, customers = outcome_of(tmp_path, "delete", "customer", "bakery")
    assert result.returncode != 0 or customers == ["acme"], result.stdout
