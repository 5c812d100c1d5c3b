"""Runs pgbench on ext4 on a write-back volume, or on another NBD server's export. Needs root.

Prints one line of JSON per client count. The pool's files are in $TMPDIR.

Usage: PYTHONPATH=tools python3 -m performance.pgbench
"""

import argparse
import contextlib
import re
import shlex
import tempfile
from pathlib import Path

from performance.measurement import create_parser, print_json, start_cluster
from postgres_check.attachment import attach_export, attach_volume
from postgres_check.database import mount_database
from postgres_check.programs import run_program

VOLUME_NAME = "pgbench"


def measure_device(device_path: Path, log_path: Path, arguments: argparse.Namespace) -> None:
    # Some servers refuse smaller requests.
    run_program("losetup", "--sector-size=4096", device_path)
    run_program("mkfs.ext4", "-F", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0",
                device_path)
    with mount_database(device_path, log_path) as database:
        database.create_data_directory()
        with database.start_server(options=()):
            database.run_program("pgbench", "--initialize", f"--scale={arguments.scale}")
            database.run_query("CHECKPOINT")
            for count in arguments.clients:
                output = database.run_program("pgbench", f"--client={count}", f"--jobs={count}",
                                              f"--time={arguments.duration}", "--protocol=prepared")
                print_json({"clients": count, "tps": int(re.findall(r"tps = (\d+)", output)[0])})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--clients", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--scale", type=int, default=16)
    parser.add_argument("--duration", type=int, default=20, help="per client count, in seconds")
    parser.add_argument("--server", metavar="COMMAND", type=shlex.split,
                        help="serves NBD on the Unix socket that is appended to it; its export "
                             f"{VOLUME_NAME} is overwritten")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        log_path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "log")
        if arguments.server:
            attachment = stack.enter_context(attach_export(arguments.server, VOLUME_NAME, log_path))
        else:
            cluster = stack.enter_context(start_cluster(arguments))
            cluster.run_command("volume", "create", VOLUME_NAME, "--size=2G", "--policy=write-back")
            attachment = stack.enter_context(
                attach_volume(cluster.config_path, VOLUME_NAME, log_path))
        measure_device(attachment.device_path, log_path, arguments)


if __name__ == "__main__":
    main()
