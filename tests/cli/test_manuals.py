"""The manual pages and the completion scripts have all that `--help` has."""

import os
import re
import subprocess
from pathlib import Path

import pytest

BIN = Path(os.environ.get("PERCH_BIN", Path(__file__).parents[2] / "build/bin")).resolve()

each_program = pytest.mark.parametrize("program", ["perch", "perchd", "perch-lab"])


def run(*command, stdin=None):
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, check=True,
                            env={**os.environ, "PATH": f"{BIN}:{os.environ['PATH']}", "MANWIDTH": "400"})
    assert result.stderr == ""
    return result.stdout


def commands(*path):
    """Each command with its options and subcommands."""
    text = run(*path, "--help")
    children = re.findall(r"^  (\w[\w-]*)", text.partition("Subcommands:\n")[2].partition("\n\n")[0], re.M)
    yield path, set(re.findall(r"^  (?:-\w,)?(--[\w-]+)", text, re.M)) - {"--help"}, children
    for child in children:
        yield from commands(*path, child)


def complete(*words, before=""):
    script = f"""source <({words[0]} --help-bash); {before}
        COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _{words[0].replace("-", "_")} "$1"; echo "${{COMPREPLY[@]}}" """
    return run("bash", "-c", script, "-", *words).split()


@each_program
def test_the_manual_renders_cleanly_and_has_every_command_and_option(program):
    page = run("man", "--warnings", "-E", "ascii", "-l", "-", stdin=run(program, "--help-man"))
    sections = re.split(r"^   (?=\w)", page, flags=re.M)
    for path, options, children in commands(program):
        if len(path) == 1 or not children:
            section = next(each for each in sections if len(path) == 1 or each.split()[:len(path)] == list(path))
            assert options <= set(re.findall(r"--[\w-]+", section)), path


@each_program
def test_bash_completes_every_command_and_option(program):
    for path, options, children in commands(program):
        assert options <= set(complete(*path, "--")), path
        assert not children or complete(*path, "") == children


def test_bash_completes_values():
    assert complete("perchd", "h") == ["host"]
    assert complete("perch", "--config", "show", "token", "create", "x", "--role", "o") == ["operator"]
    site = "timeout() { echo NAME; if [[ $3 == nodes ]]; then echo host-1; else echo acme; fi; }"
    assert complete("perch", "show", "peers", "", before=site) == ["acme"]
    assert complete("perch", "move", "acme", "--to", "", before=site) == ["host-1"]
    assert complete("perch", "drain", "host-0", "", before=site) == ["host-1"]
