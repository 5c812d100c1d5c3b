"""A volume as a block device: a host agent, nbdfuse and a loop device."""

import contextlib
import dataclasses
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness import find_binary, wait_until
from postgres_check.programs import CheckFailure, run_program, start_program


@dataclasses.dataclass
class Attachment:
    device_path: Path
    processes: list[subprocess.Popen[bytes]]

    def disconnect(self) -> None:
        """As in a power loss of the host, nothing in its memory reaches the volume afterward."""
        for process in self.processes:
            process.kill()
            process.wait()


def attach_volume(config_path: Path, volume_name: str,
                  log_path: Path) -> contextlib.AbstractContextManager[Attachment]:
    return attach_export([find_binary(), "run", "agent", "--config", config_path, "--socket"],
                         volume_name, log_path)


@contextlib.contextmanager
def attach_export(server_command: Sequence[object], export_name: str,
                  log_path: Path) -> Iterator[Attachment]:
    """Appends the path of a Unix socket to server_command.

    Every attachment has new processes and a new device, so it starts with no cached page.
    """
    processes: list[subprocess.Popen[bytes]] = []

    def start_server(ready_path: Path, *arguments: object) -> None:
        process = stack.enter_context(start_program(*arguments, stdout=log, stderr=log))
        processes.append(process)
        wait_until(lambda: process.poll() is not None or ready_path.exists(), str(ready_path))
        if process.returncode is not None:
            raise CheckFailure(f"{arguments[0]} exited with status {process.returncode}; "
                               f"see {log_path}")

    with contextlib.ExitStack() as stack:
        log = stack.enter_context(log_path.open("ab"))
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="symblock-nbd-")))
        socket_path, file_path = directory / "socket", directory / "fuse" / "disk"
        file_path.parent.mkdir()
        start_server(socket_path, *server_command, socket_path)
        start_server(file_path, "nbdfuse", file_path,
                     f"nbd+unix:///{export_name}?socket={socket_path}")
        stack.callback(run_program, "umount", "--lazy", file_path.parent)
        device_path = Path(run_program("losetup", "--find", "--show", "--direct-io=on", file_path))
        stack.callback(run_program, "losetup", "--detach", device_path)
        yield Attachment(device_path, processes)


@contextlib.contextmanager
def mount_file_system(device_path: Path) -> Iterator[Path]:
    """Yields the mount point."""
    mount_point = Path(tempfile.mkdtemp(prefix="symblock-mount-"))

    def try_unmount() -> bool:
        return subprocess.run(["umount", mount_point], capture_output=True).returncode == 0

    with contextlib.ExitStack() as stack:
        stack.callback(mount_point.rmdir)
        run_program("mount", "-t", "ext4", device_path, mount_point)
        # A killed process may still have open files.
        stack.callback(lambda: wait_until(try_unmount, f"the unmount of {mount_point}"))
        yield mount_point
