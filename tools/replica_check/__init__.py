"""Checks what three pool replicas promise, on real processes."""
