"""Fixtures for the tests of this folder."""

from controller_site import site  # noqa: F401
