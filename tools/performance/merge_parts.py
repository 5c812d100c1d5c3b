"""Merges the JSON reports of processes that ran `symblock bench --part` with one --start-time.

Counts and rates are summed. A latency quantile is the median over the parts for p50_us and the
maximum for the others, which bounds the true quantile from above. The cluster's figures, such as
the balance, are those of the part that sampled them.
"""

import argparse
import json
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any

SUMMED_KEYS = ("ops_per_second", "bytes_per_second", "count", "io_errors", "wrong_answers")
MAXIMIZED_KEYS = ("p99_us", "p999_us", "max_us", "longest_stall_us")


def merge_intervals(intervals: Sequence[Any]) -> dict[str, Any]:
    merged: dict[str, Any] = {key: sum(part[key] for part in intervals) for key in SUMMED_KEYS}
    merged["p50_us"] = statistics.median_high(part["p50_us"] for part in intervals)
    return merged | {key: max(part[key] for part in intervals) for key in MAXIMIZED_KEYS}


def merge_reports(reports: Sequence[Any]) -> dict[str, Any]:
    sampler = max(reports, key=lambda report: report["cpu_us_per_op"]["controllers"] or 0)
    windows = [merge_intervals([report["windows"][index] for report in reports])
               | {key: window[key] for key in ("dirty_bytes", "single_copy_bytes")}
               for index, window in enumerate(sampler["windows"])
               if all(index < len(report["windows"]) for report in reports)]
    return ({"parts": len(reports)}
            | {key: sum(report[key] for report in reports)
               for key in ("hosts", "volumes", "data_bytes")}
            | merge_intervals(reports)
            | {key: sampler[key] for key in ("offered_rate", "cpu_us_per_op", "balance")}
            | {"windows": windows})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("reports", nargs="+", type=Path, metavar="REPORT")
    reports = []
    for path in parser.parse_args().reports:
        try:
            reports.append(json.loads(path.read_text()))
        except (OSError, ValueError) as error:
            parser.error(f"cannot read the report {path}: {error}")
    print(json.dumps(merge_reports(reports)))


if __name__ == "__main__":
    main()
