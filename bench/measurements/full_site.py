"""full-site.yaml on this one machine, where hosts share cores."""
from harness import at_least, at_most, lab

KEYS = {"full_site_passes": at_least(1), "full_site_delay_p99_us": at_most(2000)}

# The lab's own choice is for a machine with cores to spare. Here more threads only crowd the hosts.
SHARDS = 8


def measure(run):
    report = lab.play(run, lab.scenario(run, "full-site"), "--shards", SHARDS, must_pass=False)
    shown = ("delay_p50_us", "delay_p99_us", "pps_offered", "pps_delivered", "packets_lost", "packets_reordered",
             "worst_stall_ms", "drain_s", "start_sessions_s")
    return {"full_site_passes": int(report["ok"])} | {f"full_site_{key}": report[key] for key in shown}
