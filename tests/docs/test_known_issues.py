"""The bugs' entries in the journal, the pages that are generated from them, and the marks on tests all agree."""

import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BUGS = [file for file in ROOT.glob("journal/bugs/*.md") if file.name != "README.md"]
MARK = re.compile(r'(?:KnownBug bug\(|known_bug\(|xfail\([^()]*reason=|shows\()\s*"([A-Z]\w+)"')


def entries(state):
    """The ids of each bug in that state, by the name of its file."""
    found = {file.name: re.search(rf"^Bug ([\w, ]+)\. {state}\.", file.read_text(), re.M)
             for file in BUGS}
    return {name: set(match[1].split(", ")) for name, match in found.items() if match}


def marked():
    tests = [*ROOT.glob("tests/*/*.cc"), *ROOT.glob("tests/*/*.py")]
    return {bug for file in tests for bug in MARK.findall(file.read_text())}


def index(*arguments):
    return subprocess.run([ROOT / "scripts/index", *arguments], capture_output=True, text=True)


def index_one_entry(root, name, text):
    for folder in ("journal", "journal/bugs", "docs"):
        (root / folder).mkdir(exist_ok=True)
    (root / "README.md").write_text("# Perch\n")
    (root / "journal" / name).write_text(text)
    return index("--root", root)


def test_the_generated_pages_are_current():
    result = index("--check")
    assert result.returncode == 0, result.stderr


def test_a_bug_is_a_known_issue_until_it_is_fixed(tmp_path):
    entry = "# It hangs\n\nBug X1. Open. Effect: drain.\n\n**Until it is fixed.** See\n[this](../../docs/cli.md).\n"
    page = tmp_path / "docs/known-issues.md"
    index_one_entry(tmp_path, "bugs/hangs.md", entry)
    assert "/bugs/hangs.md).**\n  See [this](cli.md).\n" in page.read_text()
    readme, name = tmp_path / "README.md", "bugs/hangs.md"
    assert readme.read_text().startswith("# Perch\n\n## Known issues\n")
    assert readme.read_text().endswith(f"\n- [It hangs](journal/{name}).\n")

    (tmp_path / "journal" / "bugs/hangs.md").write_text(entry.replace("Open", "Fixed"))
    assert "out of date" in index("--root", tmp_path, "--check").stderr
    index("--root", tmp_path)
    assert "It hangs" not in page.read_text() + readme.read_text()
    assert "| X1 | [It hangs](hangs.md) | fixed |" in (tmp_path / "journal/bugs/README.md").read_text()


@pytest.mark.parametrize("name, text, lacking", [
    ("choice.md", "# A choice\n\nTopic: gardening. We chose.\n", "Topic: ownership|"),
    ("bugs/hangs.md", "# It hangs\n\nBug X1. Fixed.\n", "Effect: isolation|"),
    ("bugs/hangs.md", "# It hangs\n\nBug X1. Open. Effect: drain.\n", "Until it is fixed"),
])
def test_an_incomplete_entry_is_refused_by_name(tmp_path, name, text, lacking):
    result = index_one_entry(tmp_path, name, text)
    assert result.returncode == 1 and name in result.stderr and lacking in result.stderr


def test_each_open_bug_has_a_test_that_is_expected_to_fail():
    bugs = marked()
    assert [name for name, ids in entries("Open").items() if not ids & bugs] == []


def test_only_open_bugs_and_limits_excuse_a_test():
    assert marked() - set().union(*entries("Open").values(), *entries("Limit").values()) == set()


def test_the_guarantees_state_each_limit_and_name_its_test():
    limits = (ROOT / "docs/guarantees.md").read_text().split("\n## Limits\n")[1].split("\n## ")[0]
    rows = re.findall(r"^\|.*\.(?:cc|py)` \|$", limits, re.M)
    assert set(re.findall(r"journal/bugs/([\w-]+\.md)", "".join(rows))) == set(entries("Limit"))


def test_each_entry_says_who_found_its_bug():
    assert [file.name for file in BUGS if "**Found by**" not in file.read_text()] == []
