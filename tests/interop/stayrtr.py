"""Debian's RPKI cache, serving a file of ours."""

import json

from world import Process, World, eventually


class StayRtr:
    process: Process

    def __init__(self, world: World) -> None:
        self.machine = world.machine("cache")
        self.config = {"address": self.machine.address, "port": 8282}

    def publish(self, roas: dict[str, int]) -> None:
        rows = [{"prefix": prefix, "maxLength": int(prefix.split("/")[1]), "asn": asn} for prefix, asn in roas.items()]
        draft = self.machine.folder / "draft.json"
        draft.write_text(json.dumps({"roas": rows}))
        draft.replace(self.machine.folder / "roas.json")

    def start(self, refresh_s: int = 1) -> None:
        self.process = self.machine.start(
            "stayrtr", f"stayrtr -bind :8282 -cache roas.json -checktime=false -refresh {refresh_s} -metrics.addr ''")
        eventually(lambda: ":8282" in self.machine.run("ss -Htln"))
