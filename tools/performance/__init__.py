"""Benchmarks of a local cluster, for docs/performance.md."""
