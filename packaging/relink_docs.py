"""Mends the links of the documents that the package installs. usage: relink_docs.py FOLDER

The package has the manual, but not the code or the journal. A link to those becomes text that names the file.
"""

import os
import re
import sys
from functools import partial
from pathlib import Path

LINK = re.compile(r"\[([^][]*)]\((?!https?:)([^)#\s]+)[^)\s]*\)")

# From the folder of the documents to where scripts/package puts that part of the source.
MONITORING_SOURCE, MONITORING_INSTALLED = "packaging/monitoring", "../../perch"


def relink(root: Path, page: Path, link: re.Match[str]) -> str:
    text, target = link.groups()
    if (page.parent / target).exists():
        return link[0]
    source = os.path.relpath(page.parent / target, root)
    if source.startswith(MONITORING_SOURCE):
        installed = root / source.replace(MONITORING_SOURCE, MONITORING_INSTALLED)
        return f"[{text}]({os.path.relpath(installed, page.parent)})"
    return f"{text} (`{source}` in the source)"


def main(root: Path) -> None:
    for page in root.rglob("*.md"):
        page.write_text(LINK.sub(partial(relink, root, page), page.read_text()))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
