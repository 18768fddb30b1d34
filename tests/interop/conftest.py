import pytest

pytest.register_assert_rewrite("backbone", "perch_site", "routers", "tables", "upgrade")

from backbone import Backbone
from routers import Bird
from world import World


@pytest.fixture
def world(tmp_path):
    world = World(tmp_path)
    yield world
    world.close()


@pytest.fixture
def backbone(request, record_property):
    """For one cell of a feature's row; see cells.py. The cell's daemon plays every part that it can."""
    daemon, moving, role, title, needs = request.param
    record_property("cell", f"As {role}|{title}|{daemon.name}|ok")
    if needs in daemon.lacks:
        pytest.skip("the daemon lacks it")
    reflector = Bird if role != "reflector" and "vpn_withdrawals" in daemon.lacks else daemon
    backbone = Backbone(request.getfixturevalue("world"), daemon, moving, reflector=reflector)
    yield backbone
    backbone.close()
