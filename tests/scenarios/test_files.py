"""A wrong file is refused with its line and key, before anything starts."""

import subprocess

import pytest

from lab_program import BIN, FILES, ROOT

GOOD = """\
fleet: {hosts: 2}
customers:
  - {group: c, count: 2}
steps:
  - {at_s: 1, drain: [host-1]}
expect:
  steps.0.drain_s: 5
"""


def check(file):
    return subprocess.run([BIN / "perch-lab", "run", file, "--check"], capture_output=True, text=True)


@pytest.mark.parametrize("file", sorted([*ROOT.glob("scenarios/*.yaml"), *FILES.iterdir()]), ids=lambda file: file.stem)
def test_our_own_files_are_valid(file):
    assert check(file).returncode == 0


@pytest.mark.parametrize("old, new, message", [
    ("hosts: 2", "host: 2", ":1: fleet.host: unknown key"),
    ("hosts: 2", "hosts: 2, hosts: 3", ":1: fleet.hosts: given twice"),
    ("hosts: 2", "hosts: 2.5", ":1: fleet.hosts: expected a whole number"),
    ("count: 2", "ipv6: 1.5", ":3: customers[0].ipv6: expected a number from 0 to 1"),
    ("count: 2", "routes: {min: 9, max: 8}", ":3: customers[0].routes.max: expected a whole number from 9"),
    ("count: 2", "start_on: [io-0]", ":3: customers[0].start_on[0]: expected host-N"),
    ("group: c, ", "", ":3: customers[0]: the key 'group' is missing"),
    ("host-1", "host-2", ":5: steps[0].drain[0]: 'host-2' names no host"),
    ("host-1", "site-1/host-1", ":5: steps[0].drain[0]: 'site-1/host-1' names no site"),
    ("host-1", "'host-of:c-2'", ":5: steps[0].drain[0]: 'host-of:c-2' names no customer"),
    ("host-1", "leader", ":5: steps[0].drain: 'leader' is neither a host nor an I/O node"),
    ("drain: [host-1]", "kill: [others]", ":5: steps[0].kill: 'others' belongs in a partition"),
    ("drain:", "drian:", ":5: steps[0].drian: unknown key"),
    ("at_s: 1", "at_s: 1, for_s: 2", ":5: steps[0].for_s: unknown key"),
    ("at_s: 1", "at_s: 1, when: later", ":5: steps[0].when: expected one of"),
    ("steps.0.drain_s", "steps.1.drain_s", ":7: expect.steps.1.drain_s: the report has no such key"),
    ("[host-1]}", "[host-1}", ":5: "),
])
def test_a_mistake_is_named(tmp_path, old, new, message):
    file = tmp_path / "wrong.yaml"
    file.write_text(GOOD.replace(old, new))
    result = check(file)
    assert result.returncode == 2
    assert f"{file}{message}" in result.stderr
