"""What the Internet's RPKI data costs a host, beside BIRD. Both load it from one StayRTR, one after the other."""
import time
from pathlib import Path

from harness import Run, passage  # type: ignore[import]  # which puts tests/interop on the path
from backbone import Backbone  # type: ignore[import]
from routers import Bird  # type: ignore[import]
from stayrtr import StayRtr  # type: ignore[import]
from world import Process, eventually  # type: ignore[import]

KEYS = dict.fromkeys(f"{who}_{what}" for who in ("rpki", "bird_rpki") for what in ("load_s", "cpu_s", "mb"))
OPTIONAL = True
VRPS = 800_000
PATIENCE_S = 240


def prefix(number: int) -> str:
    """Scattered, and a fifth of them IPv6."""
    bits = 0x200000 + (number * 0x278ddf & 0x3fffff)
    if number % 5 == 0:
        return f"2a00:{bits >> 8:x}:{bits & 255:x}::/48"
    return f"{bits >> 16}.{bits >> 8 & 255}.{bits & 255}.0/24"


def usage(process: Process) -> dict[str, float]:
    folder = Path(f"/proc/{process.pid()}")
    return {"load_s": time.monotonic(),
            "cpu_s": sum(int(thread.read_text().split()[0]) for thread in folder.glob("task/*/schedstat")) / 1e9,
            "mb": int((folder / "statm").read_text().split()[1]) * 4096 / 1e6}


def growth(who: str, process: Process, before: dict[str, float]) -> dict[str, float]:
    return {f"{who}_{key}": value - before[key] for key, value in usage(process).items()}


def measure(run: Run) -> dict[str, float]:
    with passage.world_for(run, "rpki") as world:
        cache = StayRtr(world)
        cache.publish({prefix(number): 1 + number // 8 for number in range(VRPS)})
        cache.start(refresh_s=3600)

        backbone = Backbone(world, Bird, hosts=1)
        host = backbone.site.processes["host-0"]
        before = usage(host)
        backbone.site_config["rpki_caches"] = [cache.config]
        backbone.apply()
        eventually(lambda: f"vrps={VRPS}" in host.log.read_text(), PATIENCE_S)
        figures = growth("rpki", host, before)

        bird = backbone.reflector
        tables = "router id 192.0.2.1; roa4 table four; roa6 table six;"
        bird.reflect(f"{tables} protocol device {{}}")
        before = usage(bird.processes[0])
        bird.reflect(f"{tables} protocol rpki {{ roa4 {{ table four; }}; roa6 {{ table six; }};"
                     f" remote {cache.machine.address} port 8282; }}")
        eventually(lambda: "Established" in bird.ask("show protocols"), PATIENCE_S)
        return figures | growth("bird_rpki", bird.processes[0], before)
