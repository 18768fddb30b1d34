"""Runs the modules of bench/measurements and gathers their figures.

A measurement is a module with:

    KEYS      {key: goal}. A goal is at_most(x), at_least(x), or None for a figure that only informs.
    measure   a function of a Run that measures once and returns {key: number}. It may return more than KEYS.
              It raises Invalid if a packet or route was wrong, or if the figure would not mean what it says.
    OPTIONAL  True if it is run only when --only names it.
"""
from .goal import at_least, at_most
from .run import BIN, BUILD, ROOT, Invalid, Run

__all__ = ["BIN", "BUILD", "ROOT", "Invalid", "Run", "at_least", "at_most"]
