import pytest

pytest.register_assert_rewrite("backbone", "perch_site", "routers", "tables")

from backbone import Backbone
from world import World


@pytest.fixture
def world(tmp_path):
    world = World(tmp_path)
    yield world
    world.close()


@pytest.fixture
def backbone(request, record_property):
    """For one cell of a feature's row; see cells.py. Its routers and its reflector are all of the cell's daemon."""
    daemon, moving, role, title, needs = request.param
    record_property("cell", f"As {role}|{title}|{daemon.name}|ok")
    if needs in daemon.lacks:
        pytest.skip("the daemon lacks it")
    backbone = Backbone(request.getfixturevalue("world"), daemon, moving)
    yield backbone
    backbone.close()
