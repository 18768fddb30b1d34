"""docs/patching.md: `perch drain` "exits 0 only when the node is safe to switch off". docs/runbook.md, of a drain that
is blocked: "Do not switch the node off"."""

import re
import time

from night_shift import get, start_acme


def blocked_drains_after_switching_off(world, silently):
    _, site, _ = start_acme(world)
    assert "safe to switch off" in site.perch("drain host-0")
    site.kill("host-0", silently=silently)
    time.sleep(6)
    print(site.perch("status"))
    metric = re.search(r'perch_drains\{.*state="blocked"\} (\d+)', get(site, "/metrics", port=7481))
    return [each for each in site.json("status")["problems"] if each["kind"] == "drain_blocked"], int(metric[1])


def test_a_finished_drain_is_not_blocked_once_the_power_is_off(world):
    assert blocked_drains_after_switching_off(world, silently=True) == ([], 0)


def test_control_with_only_the_process_ended(world):
    assert blocked_drains_after_switching_off(world, silently=False) == ([], 0)
