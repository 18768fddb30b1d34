"""Prints the cells that the tests recorded in a JUnit file, as Markdown tables."""

import sys
from collections import defaultdict
from xml.etree import ElementTree

from routers import DAEMONS


def place_in_table(case):
    return case.get("file"), int(case.get("line")), "moving" in case.get("name"), case.get("name")


def read_tables(path):
    """Table, row and column to the texts in that cell. A test records `table|row|column|text`."""
    tables = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    cases = ElementTree.parse(path).iter("testcase")
    for case in sorted(cases, key=place_in_table):
        for cell in case.iterfind("properties/property[@name='cell']"):
            table, row, column, text = cell.get("value").split("|")
            if case.find("failure") is not None or case.find("error") is not None:
                text = "FAILED" if text == "ok" else f"FAILED: {text}"
            elif case.find("skipped") is not None:
                text = "-"
            tables[table][row][column].append(text)
    return tables


def print_table(title, rows):
    columns = [daemon.name for daemon in DAEMONS]
    lines = [[title, *columns], *([row, *(" / ".join(cells[c]) for c in columns)] for row, cells in rows.items())]
    widths = [max(map(len, column)) for column in zip(*lines)]
    lines.insert(1, ["-" * width for width in widths])
    print()
    for line in lines:
        print("| " + " | ".join(map(str.ljust, line, widths)) + " |")


if __name__ == "__main__":
    for title, rows in sorted(read_tables(sys.argv[1]).items()):
        print_table(title, rows)
    print('\nOf two results, the first is without moves and the second with. "-": the daemon lacks the feature.')
