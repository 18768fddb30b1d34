"""A border and BIRD each reflect four full tables from one PE to another, and then one of the tables flaps."""
from harness import Run, at_most, reflection

KEYS = {"border_vs_bird": at_most(0.5), "border_bytes_per_route": at_most(20), "bystander_route_ms": at_most(100)}


def measure(run: Run) -> dict[str, float]:
    """The CPU and memory are those of the whole process that owns the border. Its shadow is a second reflector."""
    figures = {f"border_{key}": each for key, each in reflection.reflect(run, reflection.Border).items()}
    figures |= {f"bird_reflector_{key}": each for key, each in reflection.reflect(run, reflection.Bird).items()}
    figures["bystander_route_ms"] = figures.pop("border_bystander_ms")
    return figures | {"border_vs_bird": figures["border_owner_cpu_us"] / figures["bird_reflector_owner_cpu_us"]}
