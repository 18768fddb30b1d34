"""What a machine writes down for the checker."""

import json
import threading
import time


class Diary:
    """One JSON object a line. It is appended to, as a machine that lost power starts again."""

    def __init__(self, path, machine):
        self._file, self._machine = open(path, "a", buffering=1), machine
        self._lock = threading.Lock()

    def write(self, kind, **facts):
        line = json.dumps({"kind": kind, "at": time.time(), "machine": self._machine} | facts, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")
