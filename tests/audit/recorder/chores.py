"""Waiting, and doing several things at once."""

import os
import threading
import time
import traceback


def sleep_until(at):
    time.sleep(max(0, at - time.time()))


def wait_for(condition, patience_s):
    """The first true answer, or None."""
    deadline = time.monotonic() + patience_s
    while not (answer := condition()):
        if time.monotonic() + 0.2 > deadline:
            return None
        time.sleep(0.2)
    return answer


def insist(condition, patience_s, what):
    if answer := wait_for(condition, patience_s):
        return answer
    raise RuntimeError(f"after {patience_s} s, still waiting for {what}")


class Chores:
    """Threads that run until the block ends. If one fails, the record would have a hole, so the program ends."""

    def __init__(self):
        self._stop, self._threads = threading.Event(), []

    def __enter__(self):
        return self

    def __exit__(self, error, *_):
        self._stop.set()
        for thread in [] if error else self._threads:
            thread.join()

    def once(self, action, *arguments):
        def guarded():
            try:
                action(*arguments)
            except Exception:
                traceback.print_exc()
                os._exit(2)

        self._threads.append(threading.Thread(target=guarded, daemon=True))
        self._threads[-1].start()

    def repeat(self, pause_s, action, *arguments):
        def loop():
            while not self._stop.wait(pause_s):
                action(*arguments)

        self.once(loop)
