"""Draws the output of performance.latency_curve, tail_latency or request_sizes as an SVG file.

Needs the Debian package python3-matplotlib.
Usage: PYTHONPATH=tools python3 -m performance.plot RESULTS.json PLOT.svg
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

QUANTILE_STYLES = {"p99_us": ("p99", "solid"), "p999_us": ("p99.9", "dotted")}


def draw_tail_latency(figure: Figure, results: list[Any]) -> None:
    """Draws one row per scenario, and one color per binary."""
    scenarios = list(dict.fromkeys(result["scenario"] for result in results))
    figure.set_size_inches(8, 0.6 + 2 * len(scenarios))
    rows = figure.subplots(len(scenarios), sharey=True, squeeze=False)[:, 0]
    for axes, scenario in zip(rows, scenarios):
        runs = [result for result in results if result["scenario"] == scenario]
        for index, run in enumerate(runs):
            for key, (label, style) in QUANTILE_STYLES.items():
                axes.stairs([value / 1000 for value in run["per_second"][key]], baseline=None,
                            label=f"{run['version']}, {label}", color=f"C{index}",
                            linestyle=style, linewidth=1.5)
        for name, second in runs[0]["events"].items():
            axes.axvline(second, color="gray", linewidth=0.8)
            axes.text(second, 1.02, name, transform=axes.get_xaxis_transform(), ha="center")
        axes.set(ylabel="Latency, ms", yscale="log")
    rows[-1].set(xlabel=f"Seconds at {results[0]['rate']:,} ops/s")


def draw_request_sizes(figure: Figure, results: list[Any]) -> None:
    axes = figure.subplots()
    for result in results:
        sizes = result["sizes"]
        axes.plot(sizes, [size * rate / 1e9 for size, rate in zip(sizes, result["ops_per_second"])],
                  marker="o", label=result["path"])
        axes.set(xlabel="Request size, KiB", ylabel="GB/s", xscale="log")
        axes.set_xticks(sizes, [f"{size / 1024:g}" for size in sizes])


def draw_latency_curves(figure: Figure, results: list[Any]) -> None:
    axes = figure.subplots()
    for index, result in enumerate(results):
        for key, label, style in (("p99_us", "p99", "o-"), ("p50_us", "median", ":")):
            axes.plot([rate / 1000 for rate in result["rates"]],
                      [value / 1000 for value in result[key]], style, markersize=3,
                      color=f"C{index}", label=f"{result['label']}, {label}")
    axes.axhline(1, color="gray", linewidth=0.8)
    axes.set(xlabel="Offered rate, thousand ops/s", ylabel="Latency, ms", yscale="log",
             xlim=(0, None), ylim=(0.03, 30))


def save_plot(results: list[Any], path: Path) -> None:
    # Text stays text, and the same results give the same file.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "symblock"})
    figure = Figure(figsize=(7, 2.8), layout="constrained")
    drawers = {"rates": draw_latency_curves, "per_second": draw_tail_latency,
               "sizes": draw_request_sizes}
    next(draw for key, draw in drawers.items() if key in results[0])(figure, results)
    for axes in figure.axes:
        axes.yaxis.set_major_formatter("{x:g}")
        axes.minorticks_off()
        axes.grid(alpha=0.3)
    figure.axes[0].legend(loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(path, metadata={"Date": None, "Creator": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("plot", type=Path)
    arguments = parser.parse_args()
    save_plot([json.loads(line) for line in arguments.results.read_text().splitlines()],
              arguments.plot)


if __name__ == "__main__":
    main()
