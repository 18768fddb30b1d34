"""A host restarts while its cache is down, and one byte of the data on its disk has changed."""

import base64

from backbone import Backbone
from routers import Bird
from stayrtr import StayRtr
from world import World, eventually

FILE = "/run/host-0/rpki"
TIMES = range(18)  # the bytes that say when it was saved, and when it expires


def test_a_file_whose_times_are_damaged_is_not_used(world: World) -> None:
    net, cache = Backbone(world, Bird, hosts=1), StayRtr(world)
    cache.publish({"203.0.113.0/24": 64501})
    cache.start()
    net.site_config = {"rpki_caches": [cache.config]}
    net.apply()
    sound = base64.b64decode(eventually(lambda: world.run(f"base64 {FILE}")))
    cache.process.kill()
    log = net.site.processes["host-0"].log

    def is_used(data: bytes) -> bool:
        net.site.kill("host-0")
        world.run(f"base64 -d > {FILE}", stdin=base64.b64encode(data).decode())
        before = len(log.read_text())
        net.site.start("host-0")
        eventually(lambda: "event=rpki_caches_lost" in log.read_text()[before:])
        return "event=rpki_read" in log.read_text()[before:]

    assert is_used(sound)
    assert not [at for at in TIMES if is_used(sound[:at] + bytes([sound[at] ^ 0x7f]) + sound[at + 1:])]
