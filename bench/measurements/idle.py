"""What one more idle customer adds to a host's resident memory: its sandbox, and all that the host keeps beside it.

Two hosts hold a copy each of every customer, half as owner and half as shadow. A small site is set beside a large one.
"""
import statistics

from harness import at_most

from .memory import mean_mb, watch

KEYS = {"idle_sandbox_kb": at_most(64)}
IDLE = {"group": "idle", "routes": 50, "sessions": 30}
FEW, MANY = 100, 1100


def host_mb(run, count):
    samples = watch(run, f"idle-{count}", 2, customers=[IDLE | {"count": count}], run_s=12)
    return mean_mb(samples, 10, 12, statistics.mean)


def measure(run):
    return {"idle_sandbox_kb": (host_mb(run, MANY) - host_mb(run, FEW)) * 1000 / (MANY - FEW)}
