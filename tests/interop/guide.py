"""Follows a page of the manual: its `sh` blocks are commands, and a `text` block after one is what that prints."""

import re

from world import eventually


def assert_prints(output, shown):
    """Each line that the page shows is a line of the output, but for spacing. Three dots stand for anything."""
    lines = [" ".join(line.split()) for line in output.splitlines()]
    for line in filter(None, shown.splitlines()):
        pattern = ".*".join(map(re.escape, " ".join(line.split()).split("...")))
        assert any(re.fullmatch(pattern, line) for line in lines), f"{line}\nis not in\n{output}"


def steps(page):
    """Each script of the page, and what the page shows of its output."""
    found = re.findall(r"^```sh\n(.*?)^```\n(?:```text\n(.*?)^```)?", page, re.M | re.S)
    assert len(found) == page.count("```sh") > 0
    return found


def follow(run, script, shown):
    """A step that only looks is repeated until it shows what the page does. Any other has one try."""
    if all(re.match(r"perch (get|show|events|ping)\b", line) for line in script.splitlines()):
        eventually(lambda: assert_prints(run(script), shown))
    else:
        assert_prints(run(script), shown)
