# Every run for the figures of 0.4.0

Runs are added as they finish. [Performance](../docs/performance.md) has the results so far, of bf1b3a91, fcc12b46 and ef9144c5.
