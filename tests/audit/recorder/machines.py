"""What every part needs of its machine: programs, a firewall and namespaces."""

import contextlib
import ctypes
import itertools
import os
import subprocess

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


def run(*command, text=None):
    done = subprocess.run(command, input=text, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, command))}: {done.stderr}")
    return done.stdout


def start(log, *command, **options):
    with open(log, "a") as file:
        return subprocess.Popen(command, stdout=file, stderr=file, start_new_session=True,
                                **{"stdin": subprocess.DEVNULL} | options)


class Firewall:
    _numbers = itertools.count()

    def __init__(self, prefix, run_there=run):
        self._prefix, self._run = prefix, run_there

    def clear(self):
        for table in self._run("nft", "list tables").splitlines():
            if table.startswith(f"table ip {self._prefix}"):
                self._run("nft", f"delete {table}")

    @contextlib.contextmanager
    def rules(self, hook, rules):
        table = f"table ip {self._prefix}{next(self._numbers)}"
        self._run("nft", f"{table} {{ chain faults {{ type filter hook {hook} priority 0; {rules}; }}; }}")
        yield
        self._run("nft", f"delete {table}")


def own_the_list_of_namespaces():
    """From now on, the network namespaces that this process makes end with it."""
    if libc.unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare")
    run("mount", "--make-rprivate", "/")
    os.makedirs("/run/netns", exist_ok=True)
    run("mount", "-t", "tmpfs", "none", "/run/netns")


@contextlib.contextmanager
def inside(name):
    """Sockets that this thread opens meanwhile belong to that namespace."""
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{name}") as there:
        if libc.setns(there.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns")
        try:
            yield
        finally:
            libc.setns(home.fileno(), CLONE_NEWNET)


class Namespace:
    def __init__(self, name):
        self.name = name
        self.enter = ["nsenter", f"--net=/run/netns/{name}"]
        run("ip", "netns", "add", name)
        self.ip("link set lo up")

    def run(self, *command, text=None):
        return run(*self.enter, *command, text=text)

    def ip(self, *lines):
        self.run("ip", "-batch", "-", text="\n".join(lines))
