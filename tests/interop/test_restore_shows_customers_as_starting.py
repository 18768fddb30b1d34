"""Just after a recovery's restore, customers that never stopped are not listed as `starting` at epoch 0."""

import signal
import threading
import time
from collections import Counter

import pytest
from loopback_site import Site

pytestmark = pytest.mark.long


@pytest.mark.parametrize("loses_disks, pauses", [(True, True), (True, False), (False, True)],
                         ids=["recovery_with_a_silent_node", "recovery", "control_restart_and_replace"])
def test_a_running_customer_keeps_its_epoch_and_state(tmp_path, loses_disks, pauses):
    with Site(tmp_path, hosts=3, io_nodes=2) as site:
        site.apply({"site": site.config(borders=True), "customers": [site.customer(f"c{n}", 7 + n) for n in range(4)]})
        seen = Counter()
        for _ in range(5):
            site.await_protected()
            before = {each["name"]: each["epoch"] for each in site.json("get", "customers")["customers"]}
            backup = site.backup()
            if loses_disks:
                site.start_on_empty_disks()
            else:
                site.kill("controller-0")
                site.start("controller-0")
                site.await_leader()
            site.await_nodes()
            time.sleep(4)
            if pauses:
                site.signal("host-2", signal.SIGSTOP)  # a listing waits for its report
            until = time.monotonic() + 1.5

            def poll():
                link = site.connect()
                while time.monotonic() < until:
                    status, answer = site.call("GET", "/v1/customers", connection=link)
                    for row in answer["customers"] if status == 200 else []:
                        is_kept = row["epoch"] >= before[row["name"]]
                        seen[row["state"], "epoch kept" if is_kept else f"epoch {row['epoch']}"] += 1
                    time.sleep(0.002)

            (thread := threading.Thread(target=poll)).start()
            site.perch("restore", backup, *["--replace"] * (not loses_disks))
            thread.join()
            site.signal("host-2", signal.SIGCONT)
        print(seen)
        assert seen and all(epoch == "epoch kept" and state != "starting" for state, epoch in seen), seen
