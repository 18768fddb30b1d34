"""A customer with a static route to a BIRD that speaks only BFD, and another office that is sent the route."""

from scripted_site import Network
from world import eventually

PREFIX = "10.1.0.0/24"


class StaticOffice(Network):
    def __init__(self, world):
        super().__init__(world)
        self.head, self.branch = self.add("head"), self.add("branch")
        self.route = {"prefix": PREFIX, "via": [self.head.theirs["ipv4"]]}
        self.head.config["static_routes"] = [self.route]
        self.machine = self.head.router.machine
        (self.machine.folder / "bfd.conf").write_text(f"""router id {self.machine.address}; protocol device {{}}
            protocol bfd {{ interface "*" {{ interval 100 ms; multiplier 3; }}; neighbor {self.head.ours["ipv4"]}; }}"""
                                                      )
        self.bird = self.machine.start("bird", "bird -f -c bfd.conf -s bfd.ctl")

    def start(self):
        super().start()
        eventually(lambda: PREFIX in self.branch.router.prefixes())

    def wait_for_bfd(self):
        eventually(lambda: " Up " in self.machine.run("birdc -s bfd.ctl show bfd sessions"))
