"""Fails if a file includes a header from a directory that is not in a lower layer."""

import argparse
import re
import sys
from pathlib import Path

# From the lowest. Directories of one layer do not include each other.
LAYERS = [
    ["base", "symblock"],
    ["block", "io", "security"],
    ["map"],
    ["cache", "config", "shard", "wire"],
    ["balancer"],
    ["admin", "client", "controller", "pool"],
    ["c_api", "control", "frontend", "management", "metrics"],
    ["etcd", "http", "nbd", "nvme", "vhost"],
    ["node"],
    ["cli"],
]
LAYER_INDEXES = {name: index for index, names in enumerate(LAYERS) for name in names}
INCLUDE_PATTERN = re.compile(r'^#include "(([^/"]+)/[^"]+)"', re.MULTILINE)


def list_violations(source_directory: Path) -> list[str]:
    violations = []
    for path in sorted(source_directory.glob("*/**/*.[ch]pp")):
        component = path.relative_to(source_directory).parts[0]
        if component not in LAYER_INDEXES:
            violations.append(f"{path}: directory {component} is not in LAYERS")
            continue
        allowed = {component}.union(*LAYERS[:LAYER_INDEXES[component]])
        violations += [f"{path}: {header} is not in a layer below {component}"
                       for header, directory in INCLUDE_PATTERN.findall(path.read_text())
                       if directory not in allowed]
    return violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_directory", type=Path)
    source_directory = parser.parse_args().source_directory
    if not source_directory.is_dir():
        parser.error(f"{source_directory} is not a directory")
    violations = list_violations(source_directory)
    for violation in violations:
        print(violation)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
