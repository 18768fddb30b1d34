"""What the documents point to exists: pages, headings, files, and names in the code."""

import re
from functools import cache
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
FOLDERS = [path for path in ROOT.iterdir() if path.is_dir() and not path.name.startswith((".", "build"))]
FILES = [*ROOT.glob("*.md"), *FOLDERS,
         *(path for folder in FOLDERS for path in folder.rglob("*") if "corpus" not in path.parts)]
PAGES = [path for path in FILES if path.suffix == ".md"]


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def links(page):
    """The file and the anchor of each link that stays in the repository."""
    for target in re.findall(r"]\((?!https?:)([^)\s]+)\)", prose(page)):
        path, _, anchor = target.partition("#")
        yield (page.parent / path).resolve() if path else page, anchor


def anchors(page):
    """As GitHub makes them from the headings."""
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in re.findall(r"^#+ (.*)", prose(page), re.M)}


def quoted(page):
    return re.findall(r"`([^`]+)`", prose(page))


def is_path(word):
    """Whether it reads as a file of ours, and not as one that a user or a build makes."""
    starts_at_root = re.fullmatch(rf"({'|'.join(folder.name for folder in FOLDERS)})/[\w./@-]*", word)
    return bool(starts_at_root or re.fullmatch(r"[\w/]+\.(h|cc|py|js|pml)", word))


@cache
def path_endings():
    """A page may leave out the first folders of a path."""
    return {"/".join(path.parts[start:]) for path in FILES for start in range(len(ROOT.parts), len(path.parts))}


@cache
def words_of_each_source():
    return [set(re.findall(r"\w+", path.read_text())) for path in FILES if path.suffix in (".h", ".cc")]


def test_links_lead_somewhere():
    assert not [f"{page.relative_to(ROOT)}: {target}#{anchor}" for page in PAGES for target, anchor in links(page)
                if not target.exists() or anchor and anchor not in anchors(target)]


def test_files_that_are_named_exist():
    assert not [f"{page.relative_to(ROOT)}: {word}" for page in PAGES for text in quoted(page) for word in text.split()
                if is_path(word) and word.rstrip("/") not in path_endings()]


def test_qualified_names_are_in_the_code():
    """The journal is left out, as it tells of code that has gone."""
    names = [(page.name, text) for page in PAGES if ROOT / "journal" not in page.parents for text in quoted(page)
             if re.fullmatch(r"[A-Za-z]\w+(::[A-Za-z]\w+)+", text)]
    assert not [f"{page}: {name}" for page, name in names
                if not any(words >= set(name.split("::")) for words in words_of_each_source())]


def test_pages_that_the_code_cites_exist():
    sources = [path for path in FILES if path.suffix in (".h", ".cc", ".py", ".proto", ".yaml", ".txt")]
    assert not [f"{path.relative_to(ROOT)}: {page}" for path in sources
                for page in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", path.read_text()) if not (ROOT / page).exists()]


@pytest.mark.parametrize("folder", ["docs", "journal"])
def test_the_index_lists_every_page(folder):
    index = ROOT / folder / "README.md"
    assert set(index.parent.glob("*.md")) - {target for target, _ in links(index)} == {index}


def test_the_manual_cites_no_commit_and_no_bug_by_its_id():
    """History belongs to the journal. The page on releases may name the commit of one."""
    manual = {ROOT / "README.md", *ROOT.glob("docs/*.md")} - {ROOT / "docs/releases.md"}
    commit_or_id = r"\b(?=\d*[a-f])(?=[a-f]*\d)[0-9a-f]{7,8}\b|[(\[][A-Z]\d\d?[a-z]?[)\]]"
    assert not [f"{page.name}: {word}" for page in manual for word in re.findall(commit_or_id, prose(page))]
