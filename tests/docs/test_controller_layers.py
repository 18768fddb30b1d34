"""Each folder of src/controller includes only those below it, in the order that its README gives."""

import re
from pathlib import Path

CONTROLLER = Path(__file__).parents[2] / "src/controller"


def test_no_folder_of_the_controller_includes_upward():
    layers = re.findall(r"^\| `(\w+)/` \|", (CONTROLLER / "README.md").read_text(), re.M)
    assert sorted(layers) == sorted(path.name for path in CONTROLLER.iterdir() if path.is_dir())
    upward = [f"{layer}/{file.name} includes {target}"
              for height, layer in enumerate(layers) for file in (CONTROLLER / layer).iterdir()
              for target in re.findall(r'#include "controller/([^"]+)"', file.read_text())
              if target.split("/")[0] not in layers[:height + 1]]
    assert upward == []
