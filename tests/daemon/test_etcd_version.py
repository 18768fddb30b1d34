"""An etcd program that cannot run with the others costs its controller neither its disk nor its member."""

import os
import shutil

import pytest
from controller_site import eventually, kill, start

# etcd ends like this on a disk that a newer release has written.
TOO_OLD = '[ "$1" = --version ] && echo "etcd Version: 3.3.27" && exit; echo "invalid downgrade" >&2; exit 1'


@pytest.mark.parametrize("script, reason", [(TOO_OLD, "has etcd 3.3, which cannot join"), ("exit 1", "no version")],
                         ids=["too old", "broken"])
def test_it_waits_for_the_right_program_and_then_resumes(site, monkeypatch, script, reason):
    member, real, program = site[0].member_id(), shutil.which("etcd"), site.folder / "bin/etcd"
    program.parent.mkdir()
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o755)
    monkeypatch.setenv("PATH", f"{program.parent}:{os.environ['PATH']}")
    kill(site[0])
    start(site[0])

    def has_given_the_reason():
        standing = site[0].standing()
        assert standing.get("record", {}).get("member", member) == member
        return reason in standing["reason"]

    eventually(has_given_the_reason)
    program.with_name("new").symlink_to(real)
    program.with_name("new").replace(program)
    site.await_whole()
    assert site[0].member_id() == member and not list(site[0].data.glob("set-aside-*"))
