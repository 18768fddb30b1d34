"""The window, the check and the refusals of `perch patch`, in a site that a scripted controller plays."""

import json
import os
import signal
import subprocess
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import pytest
import yaml
from perch_program import Perch
from test_answers import controller, keys, perch_for  # noqa: F401
from test_patch_promises import Site, site  # noqa: F401


def end_of_window(played: Site, text: str, zone: str = "UTC") -> str:
    played.perch.environment["TZ"] = zone
    return str(json.loads(played.patch("--dry-run", "--json", "--until", text).stdout)["until"])


def report_of(result: Any) -> Any:
    (report,) = json.loads(result.stdout)["sites"]
    return report


BERLIN = "CET-1CEST,M3.5.0,M10.5.0/3"


@pytest.mark.parametrize("text, end", [
    ("2099-01-11T05:00", "2099-01-11T05:00:00+01:00"), ("2099-07-11 05:00:30", "2099-07-11T05:00:30+02:00"),
    ("2099-01-11T05:00Z", "2099-01-11T06:00:00+01:00"), ("2099-01-11T23:00-05:30", "2099-01-12T05:30:00+01:00"),
    ("2099-10-25T02:30", "2099-10-25T02:30:00+02:00")])
def test_a_date_is_local_unless_it_has_an_offset(site: Site, text: str, end: str) -> None:  # noqa: F811
    assert end_of_window(site, text, BERLIN) == end


@pytest.mark.parametrize("local_hour", [0, 1, 22, 23])
def test_a_time_of_day_is_the_next_even_after_midnight(site: Site, local_hour: int) -> None:  # noqa: F811
    offset = (local_hour - datetime.now(timezone.utc).hour + 11) % 24 - 11
    end = (datetime.now(timezone(timedelta(hours=offset))) + timedelta(hours=3)).replace(second=0, microsecond=0)
    assert end_of_window(site, f"{end:%H:%M}", f"AAA{-offset}") == end.isoformat()
    assert datetime.fromisoformat(end_of_window(site, f"{end:%H:%M%z}")) == end


@pytest.mark.parametrize("options, cause", [
    (["--until", "5"], "is no time"), (["--until", "25:00"], "is no time"), (["--until", ""], "is no time"),
    (["--until", "2020-01-01T05:00"], "has passed"), (["--until", "2099-02-30T05:00"], "no clock"),
    (["--until", "2099-03-29T02:30"], "no clock"),
    (["--until", f"{datetime.now(timezone.utc) - timedelta(minutes=5):%H:%M}Z"], "has passed or is over 12 hours away"),
    (["--rack", "r9"], "they are in io-0, io-1"), (["--only", "router"], "router"), (["--only", "host"], "no node"),
    (["--check", ""], "--check is empty"), (["--check", "./no-such-probe {nodes}"], "./no-such-probe is no program"),
    (["--check", "touch ran\nif true"], "cannot parse"), (["--check", "sssh {node}"], "sssh is no program"),
    (["--soak", "soon"], "--soak")])
def test_bad_input_is_refused_before_anything_is_touched(
        site: Site, options: list[str], cause: str, monkeypatch: pytest.MonkeyPatch) -> None:  # noqa: F811
    monkeypatch.chdir(site.folder)
    site.perch.environment["TZ"] = BERLIN
    assert cause in site.patch(*options, exits=2).stderr
    assert not any((site.folder / name).exists() for name in ("io-0", "log", "ran"))


def test_a_name_that_the_shell_would_read_is_refused_before_the_first_wave(site: Site) -> None:  # noqa: F811
    node = site.node
    site.node = lambda name: node(name) | ({"name": "io-1;true"} if name == "io-1" else {})
    said = site.perch("patch", "--log", site.folder / "log", "--run", "true", "--check", "echo {nodes}", exits=1).stderr
    assert "is not safe to put in a command" in said and not (site.folder / "log").exists()


def test_no_wave_begins_whose_time_is_not_known_to_fit(site: Site) -> None:  # noqa: F811
    result = site.patch("--until", "+10m", "--json", exits=3)
    assert "--wave-time" in result.stderr and "Nothing was touched" in result.stderr
    assert (report_of(result)["outcome"], report_of(result)["left"]) == ("window_ended", ["io-0", "io-1"])


def test_a_wave_that_was_timed_decides_the_next_and_an_overrun_is_reported(site: Site) -> None:  # noqa: F811
    report = report_of(site.patch("--until", "+3s", "--wave-time", "1s", "--json", first="sleep 4", exits=3))
    assert (report["patched"], report["out_of_service"]) == (["io-0"], []) and report["overran_s"] > 0
    assert "may take" in site.patch("--until", "+4s", "--resume", exits=3).stderr
    assert report_of(site.patch("--until", "+5m", "--resume", "--json"))["patched"] == ["io-0", "io-1"]


@pytest.mark.parametrize("end, outcome", [("window", "window_ended"), ("signal", "told_to_stop")])
def test_a_drain_that_does_not_end_in_time_is_taken_back(
        perch_for: Any, controller: Any, tmp_path: Path, end: str, outcome: str) -> None:  # noqa: F811
    node = {"name": "io-0", "role": "io", "state": "up", "address": "127.0.0.2", "incarnation": "1"}
    answer = {**node, "nodes": [node], "customers": [], "deleted": True,
              "drains": [{"node": "io-0", "state": "draining"}]}
    heard: list[str] = []
    perch = perch_for(controller((200, answer), heard=heard))
    window = ["--until", "+3s", "--wave-time", "1s"] if end == "window" else []
    command = perch.command("patch", "--log", tmp_path / "log", "--run", "exit 7", "--json", *window)
    with subprocess.Popen(command, env=perch.environment, stdout=subprocess.PIPE, text=True) as patch:
        while end == "signal" and "/v1/drains" not in heard and patch.poll() is None:
            time.sleep(0.05)
        if end == "signal":
            os.kill(patch.pid, signal.SIGTERM)
        (report,) = json.loads(patch.communicate(timeout=60)[0])["sites"]
    assert (patch.returncode, report["outcome"], report["out_of_service"]) == (3, outcome, [])
    assert any(path.startswith("/v1/undrain") for path in heard) and not any("/commands" in path for path in heard)


def test_a_check_runs_once_for_a_wave_or_for_each_node_and_first_on_a_resume(site: Site) -> None:  # noqa: F811
    noted = site.folder / "checked"
    failed = report_of(site.patch("--check", f"echo {{nodes}} >>{noted}; false", "--json", exits=1))
    assert (failed["outcome"], failed["patched"], failed["unchecked"]) == ("failed", ["io-0"], ["io-0"])
    site.patch("--resume", "--check", f"echo {{role}} {{node}} >>{noted}")
    assert noted.read_text().splitlines() == ["io-0", "io io-0", "io io-1"]
    assert [site.restarts(node) for node in ("io-0", "io-1")] == [1, 1]


def test_a_reset_in_the_soak_stops_it(site: Site) -> None:  # noqa: F811
    site.steps = [lambda: None, lambda: site.reset("path")]
    report = report_of(site.patch("--rack", "io-1", "--soak", "1m", "--json", exits=1))
    assert (report["other_resets"], report["unchecked"], report["left"]) == ({"acme": 1}, ["io-1"], ["io-0"])


def test_a_resume_repeats_no_soak_that_would_outlast_its_window(site: Site) -> None:  # noqa: F811
    site.patch("--check", "false", exits=1)
    began = time.monotonic()
    report = report_of(site.patch("--resume", "--soak", "20s", "--until", "+10s", "--json", exits=3))
    assert (report["outcome"], report["unchecked"], report["overran_s"]) == ("window_ended", ["io-0"], 0)
    assert time.monotonic() - began < 20


def test_a_repeated_check_that_outlasts_the_window_is_an_overrun(site: Site) -> None:  # noqa: F811
    site.patch("--check", "false", exits=1)
    assert report_of(site.patch("--resume", "--check", "sleep 3", "--until", "+2s", "--json", exits=3))["overran_s"] > 0


def test_a_node_that_is_skipped_is_reported_as_left_and_as_out_of_service(site: Site) -> None:  # noqa: F811
    site.patch(first="false", exits=1)
    site.patch("--resume", "--skip", "io-0", "--until", "+1m", exits=3)
    report = report_of(site.patch("--resume", "--skip", "io-0", "--json"))
    assert (report["patched"], report["left"], report["out_of_service"]) == (["io-1"], ["io-0"], ["io-0"])


def test_a_handover_is_reported_though_the_gate_has_moved_since(
        site: Site, perch_for: Any, controller: Any) -> None:  # noqa: F811
    moved = {"kind": "moved", "customer": "acme", "sequence": 1}
    events = [moved | {"age_s": 3600, "pause_s": 0.3}, moved | {"age_s": 0, "pause_s": 0.02}, moved | {"age_s": 0}]
    site.perch = perch_for(controller(
        lambda target: (200, {"events": events}) if "kind=moved" in target else site.answer(target)))
    report = report_of(site.patch("--json"))
    assert (report["worst_interruption_s"], report["worst_interrupted"]) == (0.02, "acme")


def test_a_pause_that_the_new_gate_remembers_from_an_earlier_night_is_not_reported(
        site: Site, perch_for: Any, controller: Any) -> None:  # noqa: F811
    def answer(target: str) -> Any:
        status, body = site.answer(target)
        if target.partition("?")[0].endswith("/v1/customers"):
            pause_s = 0.3 if site.restarts("io-0") else 0
            body = body | {"customers": [each | {"pause_s": pause_s} for each in body["customers"]]}
        return status, body

    site.perch = perch_for(controller(answer))
    assert report_of(site.patch("--json")).get("worst_interruption_s", 0) == 0


def test_a_pause_is_reported_though_the_leader_forgets_it_in_the_same_wave(
        site: Site, perch_for: Any, controller: Any) -> None:  # noqa: F811
    asked: list[str] = []

    def answer(target: str) -> Any:
        asked.append(target)
        has_drained = any(each.startswith("/v1/drain") and "dry_run" not in each for each in asked)
        if target == "/v1/incidents" and has_drained and not site.restarts("io-0"):
            return 200, {"incidents": [], "longest_pauses": [{"customer": "acme", "age_s": 0, "pause_s": 0.02}]}
        return site.answer(target)

    site.perch = perch_for(controller(answer))
    assert report_of(site.patch("--json")).get("worst_interruption_s") == 0.02


@pytest.mark.parametrize("hangs_up", [False, True])
def test_a_wave_is_seen_back_into_service_though_nobody_reads_on(site: Site, hangs_up: bool) -> None:  # noqa: F811
    folder = site.folder
    run = f"touch {folder}/began; until test -e {folder}/gone; do sleep 0.05; done; echo >>{folder}/{{node}}"
    command = site.perch.command("patch", "--log", folder / "log", "--run", run, "--soak", "1s", "--rack", "io-0")
    with subprocess.Popen(command, env=site.perch.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL)) as patch:
        while not (folder / "began").exists() and patch.poll() is None:
            time.sleep(0.05)
        assert patch.stdout
        patch.stdout.close()
        if hangs_up:
            patch.send_signal(signal.SIGHUP)
        (folder / "gone").touch()
    (report,) = site.perch.json("patch-report", "--log", folder / "log")["patches"]
    assert (report["patched"], report["out_of_service"]) == (["io-0"], [])
    assert report["outcome"] == ("told_to_stop" if hangs_up else "racks_finished")


def test_a_run_that_is_killed_in_a_reboot_has_counted_the_drains_moves(
        site: Site, perch_for: Any, controller: Any) -> None:  # noqa: F811
    heard: list[str] = []
    site.perch = perch_for(controller(
        lambda target: (200, {"moves": 7 * any("/drain" in path for path in heard)}) if target == "/v1/moves"
        else site.answer(target), heard=heard))
    site.patch(first="sleep 2; kill -KILL $PPID", exits=-signal.SIGKILL)
    (report,) = site.perch.json("patch-report", "--log", site.folder / "log")["patches"]
    assert (report["outcome"], report["out_of_service"], report["moves"]) == ("killed", ["io-0"], 7)


def test_a_resume_repeats_a_failed_check_before_it_touches_another_site(
        keys: Path, controller: Any, tmp_path: Path) -> None:  # noqa: F811
    (entry,) = yaml.safe_load((keys / "admin.yaml").read_text())["sites"]
    sites = {name: Site(tmp_path / name) for name in ("ams", "fra")}
    for played in sites.values():
        played.folder.mkdir()
    (tmp_path / "fleet.yaml").write_text(yaml.safe_dump(
        {"sites": [entry | {"name": name, "api": [controller(played.answer)]} for name, played in sites.items()]}))
    perch = Perch(tmp_path / "fleet.yaml")
    night = "patch", "--log", tmp_path / "log", "--run", f"echo >>{tmp_path}/{{site}}/{{node}}", "--check", "false"
    perch(*night, "--rack", "fra/io-1", exits=1)
    said = perch(*night, "--resume", exits=1).stderr
    assert not list(sites["ams"].folder.iterdir()) and "fra: the check of io-1 exited" in said


def test_a_resume_repeats_every_failed_check_before_any_site_goes_on(
        keys: Path, controller: Any, tmp_path: Path) -> None:  # noqa: F811
    (entry,) = yaml.safe_load((keys / "admin.yaml").read_text())["sites"]
    sites = {name: Site(tmp_path / name) for name in ("ams", "fra")}
    for played in sites.values():
        played.folder.mkdir()
    (tmp_path / "fleet.yaml").write_text(yaml.safe_dump(
        {"sites": [entry | {"name": name, "api": [controller(played.answer)]} for name, played in sites.items()]}))
    perch = Perch(tmp_path / "fleet.yaml")
    night = "patch", "--log", tmp_path / "log", "--run", f"echo >>{tmp_path}/{{site}}/{{node}}", "--check"
    perch(*night, "false", "--rack", "fra/io-1", exits=1)
    perch(*night, "sleep 2; false", "--resume", "--sites-at-once", "2", exits=1)
    assert "choose fra too" in perch("--site", "ams", *night, "true", "--resume", exits=1).stderr
    assert not list(sites["ams"].folder.iterdir())

    # Another patch, in which a wave of each site fails its check.
    for file in tmp_path / "log", sites["fra"].folder / "io-1":
        file.unlink()
    in_both = f"cd {tmp_path}; until test -e ams/io-0 -a -e fra/io-0; do sleep 0.05; done; false"
    perch(*night, in_both, "--sites-at-once", "2", exits=1)
    perch(*night, "test {site} = ams", "--resume", exits=1)
    assert [played.restarts("io-0") + played.restarts("io-1") for played in sites.values()] == [1, 1]
    perch(*night, "true", "--resume", "--sites-at-once", "2")
    assert [played.restarts(node) for played in sites.values() for node in ("io-0", "io-1")] == [1] * 4


def test_a_resume_for_another_role_forgets_neither_a_failed_check_nor_the_nodes_that_are_left(
        site: Site) -> None:  # noqa: F811
    site.patch("--check", "false", exits=1)
    report = report_of(site.patch("--resume", "--only", "host", "--check", "false", "--json", exits=1))
    assert report["unchecked"] == ["io-0"]
    report = report_of(site.patch("--resume", "--only", "host", "--check", "true", "--json"))
    assert (report["outcome"], report["left"], report["unchecked"]) == ("racks_finished", ["io-1"], [])
    steps = json.loads(site.patch("--resume", "--dry-run", "--json").stdout)["steps"]
    assert [step["node"] for step in steps] == ["io-1"]


def test_the_report_names_the_roles_that_were_left_out(site: Site) -> None:  # noqa: F811
    node = site.node
    site.node = lambda name: node(name) | ({"role": "host"} if name == "io-1" else {})
    assert "roles left out: host" in site.patch("--only", "io").stdout


def test_a_wave_that_may_take_for_ever_fits_no_window(site: Site) -> None:  # noqa: F811
    assert "--wave-time" in site.patch("--until", "+1h", "--timeout", "0", exits=3).stderr
    assert site.restarts("io-0") == 0


def test_no_way_back_begins_to_a_release_that_takes_fewer_border_peers(
        site: Site, perch_for: Any, controller: Any) -> None:  # noqa: F811
    config = {"config": {"borders": {"peers": [{"address": f"10.1.0.{i}"} for i in range(129)]}}}
    site.perch = perch_for(controller(lambda target: (200, config) if target == "/v1/site" else site.answer(target)))
    way_back = "--to", "perchd 0.2.1+0 (formats 4-5)", "--dry-run"
    assert "takes 128 borders.peers" in site.patch(*way_back, exits=1).stderr
    config["config"]["borders"]["peers"].pop()
    site.patch(*way_back)


def test_a_resume_takes_the_controllers_that_have_failed_one_by_one(
        site: Site, perch_for: Any, controller: Any) -> None:  # noqa: F811
    node = site.node
    site.node = lambda name: node(name) | {"role": "controller"}

    def answer(target: str) -> Any:
        status, body = site.answer(target)
        return status, body | ({"nodes": [*body["nodes"], site.node("io-2")]} if "nodes" in body else {})

    site.perch = perch_for(controller(answer))
    site.patch(first="false", exits=1)
    site.patch("--resume", "--skip", "io-0", first="false", exits=1)
    site.patch("--resume", first=f"echo {{node}} >>{site.folder}/ran && false", exits=1)
    assert (site.folder / "ran").read_text().split() == ["io-0"]


def test_a_resume_checks_for_room_before_it_takes_a_rack_that_is_back_in_service(
        site: Site, perch_for: Any, controller: Any) -> None:  # noqa: F811
    site.patch("--by", "rack", first="false", exits=1)
    node = site.node
    site.node = lambda name: {key: value for key, value in node(name).items() if key != "drain"}

    def answer(target: str) -> Any:
        assert not target.startswith("/v1/drain?") or "dry_run" in target, "it drains"
        status, body = site.answer(target)
        return status, body | {"short": [{"message": "too few nodes"}]}

    site.perch = perch_for(controller(answer))
    assert "no room to lose a rack" in site.patch("--by", "rack", "--resume", exits=1).stderr


def test_a_failed_command_stops_the_other_sites_while_the_rest_of_its_wave_runs(
        keys: Path, controller: Any, tmp_path: Path) -> None:  # noqa: F811
    (entry,) = yaml.safe_load((keys / "admin.yaml").read_text())["sites"]
    ams, fra = sites = Site(tmp_path / "ams"), Site(tmp_path / "fra")
    for played in sites:
        played.folder.mkdir()
    node = ams.node
    ams.node = lambda name: node(name) | {"role": "host"}  # so that both are in one wave
    (tmp_path / "fleet.yaml").write_text(yaml.safe_dump(
        {"sites": [entry | {"name": played.folder.name, "api": [controller(played.answer)]} for played in sites]}))
    run = f"""cd {tmp_path}; after() {{ until test -e $1; do sleep 0.05; done; }}
        case {{site}}/{{node}} in
          ams/io-0) after began; touch failed; exit 1;;
          ams/io-1) after fra/io-0; sleep 3;;
          *) touch began; after failed; sleep 1;;
        esac; echo >>{{site}}/{{node}}"""
    Perch(tmp_path / "fleet.yaml")(
        "patch", "--log", tmp_path / "log", "--at-once", "2", "--sites-at-once", "2", "--run", run, exits=1)
    assert [fra.restarts(name) for name in ("io-0", "io-1")] == [1, 0]
