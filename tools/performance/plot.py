"""Draws the output of performance.tail_latency or performance.request_sizes as an SVG file.

Needs the Debian package python3-matplotlib.
Usage: PYTHONPATH=tools python3 -m performance.plot RESULTS.json PLOT.svg
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

QUANTILE_LABELS = {"p999_us": "p99.9", "p99_us": "p99", "p50_us": "p50"}


def draw_tail_latency(axes: Any, result: Any) -> None:
    for key, label in QUANTILE_LABELS.items():
        axes.stairs([value / 1000 for value in result["per_second"][key]], label=label,
                    baseline=None, linewidth=1.5)
    for name, second in result["events"].items():
        axes.axvline(second, color="gray", linestyle=":")
        axes.text(second, 1.02, name, transform=axes.get_xaxis_transform(), ha="center")
    axes.set(xlabel=f"Seconds at {result['rate']:,} ops/s", ylabel="Latency, ms", yscale="log")


def draw_request_sizes(axes: Any, result: Any) -> None:
    sizes = result["sizes"]
    axes.plot(sizes, [size * rate / 1e9 for size, rate in zip(sizes, result["ops_per_second"])],
              marker="o", label=result["path"])
    axes.set(xlabel="Request size, KiB", ylabel="GB/s", xscale="log")
    axes.set_xticks(sizes, [f"{size / 1024:g}" for size in sizes])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("plot", type=Path)
    arguments = parser.parse_args()
    # Text stays text, and the same results give the same file.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "symblock"})
    figure = Figure(figsize=(7, 2.8))
    axes = figure.subplots()
    for result in map(json.loads, arguments.results.read_text().splitlines()):
        (draw_tail_latency if "per_second" in result else draw_request_sizes)(axes, result)
    axes.yaxis.set_major_formatter("{x:g}")
    axes.minorticks_off()
    axes.grid(alpha=0.3)
    figure.legend(loc="center right")
    figure.tight_layout(rect=(0, 0, 0.84, 1))
    figure.savefig(arguments.plot, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
