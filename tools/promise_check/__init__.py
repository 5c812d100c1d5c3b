"""Records what hosts send and receive under faults, and checks it against docs/promises.md.

The workload, the recorder and the checker share no code with `symblock bench` or tools/history,
so that a mistake in those cannot hide a violation here.
"""
