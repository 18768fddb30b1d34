import pytest

pytest.register_assert_rewrite("backbone", "perch_site", "routers")

from world import World


@pytest.fixture
def world(tmp_path):
    world = World(tmp_path)
    yield world
    world.close()
