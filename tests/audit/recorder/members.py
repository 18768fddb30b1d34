"""Compares what etcd's members hold, by asking each for its own copy of every key at one revision."""

import hashlib
import json
import subprocess
import time

from .. import plan


def etcdctl(part, name, *arguments):
    keys = part.kit.keys / name
    return subprocess.run(["etcdctl", f"--endpoints=https://{part.layout.address[name]}:{plan.ETCD_PORT}", "--write-out=json",
                           f"--cacert={keys}/ca.pem", f"--cert={keys}/node.pem", f"--key={keys}/node.pem", "--dial-timeout=1s",
                           "--command-timeout=2s", "get", "--consistency=s", *arguments], capture_output=True).stdout


def compare_members(part):
    start = time.time()
    revisions = {name: json.loads(answer)["header"]["revision"] for name in part.layout.controllers
                 if (answer := etcdctl(part, name, "no-such-key"))}
    revision = min(revisions.values(), default=0)
    digests = {name: hashlib.sha256(answer.partition(b'"kvs"')[2]).hexdigest()[:12] for name in revisions
               if (answer := etcdctl(part, name, "--prefix", "", f"--rev={revision}"))}
    part.diary.write("members", start=start, revision=revision, digests=digests)
