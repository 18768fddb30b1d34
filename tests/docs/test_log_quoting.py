"""Text goes into a log's field by fmt's {:?}. Between bare quotation marks it could end the field and forge others."""

import re
from pathlib import Path

SOURCES = Path(__file__).parents[2] / "src"


def test_no_file_that_logs_puts_text_between_bare_quotation_marks():
    logging = {path: text for path in SOURCES.rglob("*.cc") if "spdlog::" in (text := path.read_text())}
    assert logging
    assert [path for path, text in logging.items() if re.search(r'\w=\\"\{\}', text)] == []
