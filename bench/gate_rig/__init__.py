"""Routers under one load, for measurements/gate.py."""
