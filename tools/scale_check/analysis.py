"""Computes the figures of docs/scaling.md from the machines' output directories."""

import collections
import datetime
import json
import re
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from performance.merge_parts import merge_intervals, merge_reports
from scale_check.scenarios import Scenario

EVICTION_PATTERN = re.compile(r"^(\S+ \S+) \S+ warning: evicted (\w+),", re.MULTILINE)


def read_results(directory: Path, name: str) -> list[Any]:
    return [json.loads(path.read_text()) for path in directory.glob(f"machine-*/{name}.json")]


def read_evictions(directory: Path, start_time: int) -> list[tuple[float, str]]:
    """Returns each logged eviction's second of measured time and node name, sorted by time."""
    return sorted((datetime.datetime.fromisoformat(f"{timestamp}Z").timestamp() - start_time, name)
                  for path in directory.glob("machine-*/[cp]*.log")
                  for timestamp, name in EVICTION_PATTERN.findall(path.read_text(errors="replace")))


def summarize_load(reports: Sequence[Any], duration_seconds: int) -> dict[str, Any]:
    merged = merge_reports(reports)
    windows = merged["windows"][duration_seconds // 2:duration_seconds]
    if windows:
        second_half = merge_intervals(windows)
        for key in ("ops_per_second", "bytes_per_second"):
            second_half[key] /= len(windows)
        merged["second_half"] = second_half
    if flushes := [report["flushes"] for report in reports if report["flushes"]["count"]]:
        merged["flushes"] = {"p50_us": statistics.median_high(part["p50_us"] for part in flushes),
                             "p99_us": max(part["p99_us"] for part in flushes)}
    return merged


def summarize_usage(directory: Path) -> dict[str, Any]:
    values = collections.defaultdict(list)
    for usage in read_results(directory, "usage"):
        for key, value in usage.items():
            values[key].append(value)
    return {key: {"median": statistics.median(values[key]), "max": max(values[key])}
            for key in sorted(values)}


def summarize_power_loss(losses: Sequence[Any], evictions: Sequence[tuple[float, str]],
                         samples: Sequence[Any]) -> dict[str, Any]:
    """A duration is None if its event did not occur within the measured time."""
    loss_second = min(loss["second"] for loss in losses)
    eviction_seconds = [next((second for second, evicted_name in evictions
                              if evicted_name == name and second >= loss_second), float("inf"))
                        for loss in losses for name in loss["nodes"]]
    evicted_second = max(eviction_seconds)
    dirty_bytes = [sample["status"]["dirty_bytes"] for sample in samples
                   if sample["second"] < loss_second]
    return {
        "dirty_bytes": dirty_bytes[-1] if dirty_bytes else None,
        "evicted_after_seconds":
            evicted_second - loss_second if evicted_second < float("inf") else None,
        "redundant_after_seconds": next(
            (sample["second"] - loss_second for sample in samples
             if sample["second"] > evicted_second and sample["status"]["single_copy_bytes"] == 0
             and not any(sample["status"]["slices"][key]
                         for key in ("unmirrored", "without_home", "pool_degraded"))), None)}


def analyze_run(directory: Path) -> dict[str, Any]:
    run, samples = (json.loads((directory / "machine-0" / f"{name}.json").read_text())
                    for name in ("run", "status"))
    scenario = Scenario(**run["scenario"])
    parts = read_results(directory, "bench")
    reports = [part["report"] for part in parts if "windows" in part["report"]]
    losses = read_results(directory, "power_loss")
    loss_seconds = {name: loss["second"] for loss in losses for name in loss["nodes"]}
    expected_loss_count = 0 if scenario.power_loss_second is None else sum(
        scenario.get_domain_index(index) == 0 for index in range(scenario.storage_count))
    evictions = read_evictions(directory, run["start_time"])
    statuses = [sample["status"] for sample in samples]
    return {
        **run,
        "failed_host_count": scenario.host_count - sum(part["has_passed"] for part in parts),
        "missing_power_loss_count": expected_loss_count - len(losses),
        "drained_controllers": sorted({node["name"] for status in statuses
                                       for node in status["controllers"] if node["drain_reason"]}),
        "evictions_of_running_nodes": [
            {"second": second, "node": name} for second, name in evictions
            if second < loss_seconds.get(name, scenario.duration_seconds)],
        "map_versions_per_second": (
            (statuses[-1]["map_version"] - statuses[0]["map_version"])
            / (samples[-1]["second"] - samples[0]["second"]) if len(samples) > 1 else None),
        "power_loss": summarize_power_loss(losses, evictions, samples) if losses else None,
        "usage": summarize_usage(directory),
        "load": summarize_load(reports, scenario.duration_seconds) if reports else None}
