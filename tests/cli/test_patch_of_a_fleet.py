"""`perch patch --skip` leaves out only the node that the operator means."""

from test_answers import controller, keys  # noqa: F401
from test_reading_events import fleet  # noqa: F401


def test_a_name_that_two_sites_have_must_be_given_with_its_site(fleet):  # noqa: F811
    nodes = 200, {"nodes": [{"name": "host-1", "role": "host", "state": "up"}]}
    perch, patch = fleet(ams=nodes, fra=nodes), ["patch", "--dry-run", "--run", "true", "--skip"]
    assert "ams, fra each have a node host-1" in perch(*patch, "host-1", exits=2).stderr
    assert [step["site"] for step in perch.json(*patch, "fra/host-1")["steps"]] == ["ams"]
