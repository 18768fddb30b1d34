"""The bugs' entries in the journal, its index, the README's known issues and the marks on tests all agree."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
MARK = re.compile(r'(?:KnownBug bug\(|xfail\([^()]*reason=|shows\()"([A-Z]\w+)"')


def entries():
    """The file, the ids and the state of each bug."""
    for file in sorted(ROOT.glob("journal/bug-*.md")):
        ids, state = re.search(r"^Bug ([\w, ]+)\. (Fixed|Open|Not a bug)", file.read_text(), re.M).groups()
        yield file.name, set(ids.split(", ")), state.lower()


def marked():
    tests = [*ROOT.glob("tests/*/*.cc"), *ROOT.glob("tests/*/*.py")]
    return {bug for file in tests for bug in MARK.findall(file.read_text())}


OPEN = {name: ids for name, ids, state in entries() if state == "open"}


def test_the_index_has_the_state_of_each_bug():
    rows = re.findall(r"^\| ([\w, ]+) \| \[.*]\((bug-\S+)\) \| ([a-z ]+) \|$", (ROOT / "journal/README.md").read_text(), re.M)
    assert sorted((name, set(ids.split(", ")), state) for ids, name, state in rows) == list(entries())


def test_the_known_issues_are_the_open_bugs():
    assert set(re.findall(r"\(journal/(bug-\S+)\)", (ROOT / "README.md").read_text())) == set(OPEN)


def test_each_open_bug_has_a_test_that_is_expected_to_fail():
    bugs = marked()
    assert [name for name, ids in OPEN.items() if not ids & bugs] == []


def test_only_open_bugs_excuse_a_test():
    assert marked() - set().union(*OPEN.values()) == set()


def test_each_entry_says_who_found_its_bug():
    assert [file.name for file in ROOT.glob("journal/bug-*.md") if "**Found by**" not in file.read_text()] == []
