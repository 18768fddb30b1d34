"""Runs a site among real routers under faults, and writes down what happens. It judges nothing."""
