"""Whatever message `perch disable` accepts must leave a config that hosts can copy and that a backup restores."""

import pytest
from earlier_builds import RELEASE_0_2, programs_of
from loopback_site import BIN, Site, eventually

MESSAGES = {"line_separator": "ticket 4711\u2028back at 03:00",
            # A dash in UTF-8 that was read as Latin-1 on its way, as ticket systems and mail do.
            "misread_dash": "ticket 4711 \u2013 back at 03:00".encode().decode("latin-1"),
            "control_dash": "ticket 4711 \u2013 back at 03:00"}
with_each_message = pytest.mark.parametrize("message", MESSAGES.values(), ids=MESSAGES.keys())


def disable_as_operator(site, message):
    return site.run("disable", "acme", "10.0.0.2", "-m", message, context=site.new_context("noc", "operator"))


@with_each_message
def test_the_site_s_backup_can_be_restored(tmp_path, message):
    with Site(tmp_path) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7), site.customer("bakery", 8)]})
        disable_as_operator(site, message)
        backup = site.backup()
        site.start_on_empty_disks()
        restore = site.run("restore", backup)
        assert restore.returncode == 0, restore.stderr


@with_each_message
def test_the_site_s_config_can_be_read(tmp_path, message):
    with Site(tmp_path) as site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7)]})
        disable_as_operator(site, message)
        config = site.run("get", "config")
        assert config.returncode == 0, config.stderr


@with_each_message
def test_the_customer_stays_protected_and_its_host_can_be_drained(tmp_path, message):
    with Site(tmp_path, hosts=3, io_nodes=2) as site:
        def acme():
            return site.json("get", "customer", "acme")

        site.apply({"site": site.config(), "customers": [site.customer("acme", 7)]}, "--wait")
        site.await_protected()
        disable_as_operator(site, message)
        eventually(lambda: (seen := acme())["revision_in_effect"] == seen["revision"] and seen["protected"], 18)
        drain = site.run("drain", acme()["owner"], "--timeout", 20)
        assert drain.returncode == 0, drain.stderr + site.run("status").stdout


@pytest.mark.long
@pytest.mark.parametrize("message", ["line_separator", "misread_dash"])
def test_a_site_that_has_stored_such_a_message_is_opened_and_its_backup_restored(tmp_path, message):
    site = Site(tmp_path, hosts=3, io_nodes=2, programs=programs_of(RELEASE_0_2))
    for name in site.names("io"):
        site.add_settings(name, "fast_path: udp\nfast_path_mb: 64")
    with site:
        site.apply({"site": site.config(), "customers": [site.customer("acme", 7)]}, "--wait")
        site.await_protected()
        assert disable_as_operator(site, MESSAGES[message]).returncode == 0
        backup = site.backup()

        site.programs = BIN
        everyone = ["controller-0", *site.names("host"), *site.names("io")]
        site.kill(*everyone)
        site.start(*everyone)
        site.await_leader()
        site.await_protected()
        assert "back at 03:00" in site.perch("get", "config")
        site.perch("drain", site.json("get", "customer", "acme")["owner"], "--timeout", 60)

        site.start_on_empty_disks()
        site.perch("restore", backup)
        assert "shutdown_message" in site.perch("history", 2)
