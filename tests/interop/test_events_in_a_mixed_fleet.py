"""`perch events` must show the upgraded sites' events while another site of the fleet still runs 0.1.0."""

import pytest
import yaml
from earlier_builds import RELEASE_0_1, programs_of
from loopback_site import Site
from world import BIN

pytestmark = pytest.mark.long


@pytest.mark.parametrize("is_mixed", [True, False], ids=["one_site_at_0_1", "control_both_upgraded"])
def test_the_upgraded_site_s_events_are_shown(tmp_path, is_mixed):
    programs = programs_of(RELEASE_0_1) if is_mixed else BIN
    with Site(tmp_path, name="ams", number=1) as ams, Site(tmp_path, name="fra", number=2, programs=programs) as fra:
        for site in ams, fra:
            site.apply({"site": site.config()})
        file = tmp_path / "fleet.yaml"
        file.write_text(
            yaml.safe_dump({"sites": [yaml.safe_load(site.admin.read_text())["sites"][0] for site in (ams, fra)]}))
        events = ams.run("events", context=file)
        assert "ams" in events.stdout, events.stderr
