"""Fails if two C++ files define one name with external linkage: a one-definition-rule violation.

The linker silently picks one of two inline functions, or one of two members of static libraries.
"""

import argparse
import collections
import json
import re
import subprocess
import sys

Tag = dict[str, str]
# A parameter's name and its default value, where a type precedes them.
PARAMETER_NAME_PATTERN = r"(?<=[\w&*>]) \w+(=[^,]*)?(?=,|\)$)"


def list_definitions(directories: list[str]) -> list[Tag]:
    output = subprocess.check_output(
        ["ctags-universal", "--quiet", "--options=NONE", "--recurse", "--languages=C++",
         "--kinds-C++=csugfv", "--fields=+Sn", "--fields-C++=+{properties}{specialization}",
         "--output-format=json", "-f", "-", *directories], text=True)
    return [json.loads(line) for line in output.splitlines()]


def has_external_linkage(tag: Tag) -> bool:
    properties = set(tag.get("properties", "").split(","))
    if "__anon" in tag.get("scope", "") + tag["name"] or "static" in properties:
        return False
    # Other variables are constants with internal linkage.
    return tag["kind"] != "variable" or bool(properties & {"inline", "extern"})


def get_symbol_name(tag: Tag) -> str:
    parameter_types = re.sub(PARAMETER_NAME_PATTERN, "", tag.get("signature", ""))
    return f"{tag.get('scope', '')}::{tag['name']}{tag.get('specialization', '')}{parameter_types}"


def find_clashes(tags: list[Tag]) -> dict[str, list[Tag]]:
    definitions = collections.defaultdict(list)
    for tag in tags:
        # Each program has its own main.
        if has_external_linkage(tag) and tag["name"] != "main":
            definitions[get_symbol_name(tag)].append(tag)
    return {name: group for name, group in definitions.items()
            if len({tag["path"] for tag in group}) > 1}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+")
    clashes = find_clashes(list_definitions(parser.parse_args().directories))
    for name, group in sorted(clashes.items()):
        locations = ", ".join(sorted(f"{tag['path']}:{tag['line']}" for tag in group))
        print(f"{name} is defined more than once: {locations}")
    return 1 if clashes else 0


if __name__ == "__main__":
    sys.exit(main())
