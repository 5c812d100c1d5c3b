"""Injects random faults into a local cluster under recorded load, and checks the histories."""
