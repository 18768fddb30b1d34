"""The commands that change a site's folder find the site in admin.yaml by its authority, whatever its name."""

import yaml
from perch_program import Perch


def test_a_revocation_reaches_the_site_under_another_name_and_no_namesake(tmp_path):
    for folder in "own", "other":
        Perch()("init", tmp_path / folder, "--site", "ams", "--controller", "c=127.0.0.1")
    admin = tmp_path / "own/admin.yaml"
    own, other = (yaml.safe_load((tmp_path / name / "admin.yaml").read_text())["sites"][0] for name in ("own", "other"))

    admin.write_text(yaml.safe_dump({"sites": [own | {"name": "amsterdam"}, other]}))
    assert "which has it" in Perch()("revoke", tmp_path / "own", "c").stdout
    assert ["revoked" in site for site in yaml.safe_load(admin.read_text())["sites"]] == [True, False]

    admin.write_text(yaml.safe_dump({"sites": [other]}))
    assert "which has it" not in Perch()("revoke", tmp_path / "own", "c").stdout
