"""`perchd export` must say how many customers it has written."""

import json
import subprocess

import pytest
from loopback_site import BIN, Site


@pytest.mark.parametrize("borders", [True, False], ids=["borders", "control_reflectors"])
def test_the_count_is_that_of_the_file(tmp_path, borders):
    with Site(tmp_path) as site:
        site.apply({"site": site.config(borders), "customers": [site.customer("acme", 7)]})
        site.kill("controller-0")
        said = subprocess.check_output([BIN / "perchd", "export", site.folder / "controller-0", tmp_path / "exported"],
                                       text=True)
        assert len(json.loads((tmp_path / "exported").read_text())["customers"]) == 1
        assert " 1 customer" in said
