"""docs/recovery.md: `perch replace-controller` "rewrites the folder's files for the new address"."""

import json
import re

import pytest
import yaml
from faulty_disks import attempt

EDITS = {"control": lambda text: text + "log_level: info\n",
         "document_marker": lambda text: "---\n" + text,
         "crlf": lambda text: text.replace("\n", "\r\n"),
         "byte_order_mark": lambda text: "\ufeff" + text,
         "end_marker": lambda text: text + "...\n",
         "no_last_newline": lambda text: text.rstrip(),
         "json": lambda text: json.dumps(yaml.safe_load(text)),
         "block_lists": lambda text: yaml.dump(yaml.safe_load(text) | {"replaces": ["198.18.0.77"]}),
         "indented": lambda text: re.sub("(?m)^", "  ", text),
         "alias": lambda text: re.sub(r"(?s)(198\.18\.0\.2)(.*)\1", r"&own \1\2*own ", text),
         "quoted_addresses": lambda text: re.sub(r"address: ([\d.]+)", r'address: "\1"', text)}


def check(world, role, name):
    return attempt(world, f"perchd {role} --config ams/{name}/node.yaml --check")[0]


@pytest.mark.parametrize("edit", EDITS)
def test_valid_files_are_rewritten_to_valid_files(world, edit):
    world.run("perch init ams --site ams --controller c0=198.18.0.1 c1=198.18.0.2 c2=198.18.0.3 --host h0=198.18.0.4")
    for name in ("c1", "h0"):
        file = world.folder / "ams" / name / "node.yaml"
        file.write_bytes(EDITS[edit](file.read_text()).encode())
    assert (check(world, "controller", "c1"), check(world, "host", "h0")) == (0, 0)

    world.run("perch replace-controller ams c1=198.18.0.9@b --unchecked")

    listed = yaml.safe_load((world.folder / "ams/h0/node.yaml").read_bytes())["controllers"][1]["address"]
    assert (check(world, "controller", "c1"), listed) == (0, "198.18.0.9")
    own = yaml.safe_load((world.folder / "ams/c1/node.yaml").read_bytes())
    assert (own["rack"], own["replaces"]) == ("b", ["198.18.0.2"])


@pytest.mark.parametrize("edit", ["control", "document_marker", "crlf", "byte_order_mark", "quoted_addresses"])
def test_comments_stay(world, edit):
    world.run("perch init ams --site ams --controller c0=198.18.0.1 c1=198.18.0.2 c2=198.18.0.3")
    file = world.folder / "ams/c1/node.yaml"
    text = "# Z\u00fcrich, address: 198.18.0.2\n" + file.read_text().replace("\n", "  # checked\n")
    file.write_bytes(EDITS[edit](text).encode())
    for place in ("198.18.0.19@b", "198.18.0.8@c"):
        world.run(f"perch replace-controller ams c1={place} --unchecked")
        assert check(world, "controller", "c1") == 0
    assert re.findall("#.*", file.read_text()) == re.findall("#[^\r\n]*", EDITS[edit](text))


def test_a_file_that_is_not_understood_stops_it_before_any_change(world):
    world.run("perch init ams --site ams --controller c0=198.18.0.1 --host h0=198.18.0.4")
    world.run("echo 'x: [' >>ams/h0/node.yaml; cp -r ams before")
    status, said = attempt(world, "perch replace-controller ams c0=198.18.0.9 --unchecked")
    assert status == 2 and "ams/h0/node.yaml:" in said
    world.run("diff -r ams before")


def test_a_linked_context_gets_the_list_and_one_that_is_not_understood_is_named(world):
    world.run("perch init ams --site ams --controller c0=198.18.0.1 c1=198.18.0.2")
    world.run("mv ams/admin.yaml mine.yaml; ln -s ../mine.yaml ams/admin.yaml; perch revoke ams c0")
    assert "revoked" in (world.folder / "mine.yaml").read_text()
    world.run("echo garbled >mine.yaml")
    status, said = attempt(world, "perch revoke ams c1")
    assert status == 0 and "change it by hand" in said and "which has it" not in said
