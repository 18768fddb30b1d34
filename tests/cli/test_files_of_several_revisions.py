"""Files that are applied together are each judged by their own `based_on`."""

from loopback_site import Site


def test_only_a_file_that_is_out_of_date_is_a_conflict(tmp_path):
    with Site(tmp_path) as site:
        site.apply({"site": site.config()})
        files = tmp_path / "customers"
        files.mkdir()

        def get(name, asn="65001"):
            (files / f"{name}.yaml").write_text(site.perch("get", "customer", name).replace("65001", asn))

        for vni, name in enumerate(["acme", "bolt", "cargo"], 1001):
            site.apply({"customers": [site.customer(name, vni)]})
            get(name, "65001" if name == "bolt" else "65002")
        assert site.json("apply", "-f", files)["changed"] == ["acme", "cargo"]

        get("bolt", "65003")  # the other two files are old now, but change nothing
        assert site.json("apply", "-f", files)["changed"] == ["bolt"]

        site.apply({"customers": [site.customer("cargo", 1003, description="somebody else's")]})
        assert "cargo was changed" in site.run("apply", "-f", files).stderr
        site.perch("delete", "customer", "cargo")
        assert "cargo was deleted" in site.run("apply", "-f", files).stderr

        (files / "cargo.yaml").unlink()
        site.apply({"customers": [site.customer("delta", 1004)]})
        get("bolt")
        assert "delta would be deleted" in site.run("apply", "-f", files, "--prune").stderr
