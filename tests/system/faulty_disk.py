"""A FUSE file system with one file, whose fsync can fail as on Linux: it drops what it covered."""

import contextlib
import errno
import multiprocessing
import os

import fusepy

from harness import wait_until
from volume_data import run_tool


class FaultyFile(fusepy.Operations):
    """Every path below the root is the file at backing_path."""

    use_ns = True

    def __init__(self, backing_path):
        self.backing_path = backing_path
        # Shared with the process that serves the file system.
        self.remaining_failure_count = multiprocessing.Value("i", 0)
        # The offset and the previous contents of each write since the last fsync.
        self.undo_records = []

    def init(self, path):
        self.descriptor = os.open(self.backing_path, os.O_RDWR)

    def getattr(self, path, handle=None):
        status = os.stat(self.backing_path.parent if path == "/" else self.backing_path)
        return {"st_mode": status.st_mode, "st_size": status.st_size, "st_nlink": 1}

    def read(self, path, size, offset, handle):
        return os.pread(self.descriptor, size, offset)

    def write(self, path, data, offset, handle):
        self.undo_records.append((offset, os.pread(self.descriptor, len(data), offset)))
        return os.pwrite(self.descriptor, data, offset)

    def fsync(self, path, is_data_only, handle):
        undo_records, self.undo_records = self.undo_records, []
        with self.remaining_failure_count.get_lock():
            if not undo_records or not self.remaining_failure_count.value:
                return 0
            self.remaining_failure_count.value -= 1
        for offset, data in reversed(undo_records):
            os.pwrite(self.descriptor, data, offset)
        raise fusepy.FuseOSError(errno.EIO)


@contextlib.contextmanager
def attach_faulty_disk(path, directory):
    """Replaces the file at path by a link to a FaultyFile in directory, and yields that."""
    file = FaultyFile(path.rename(directory / "backing"))
    mount_point = directory / "mount"
    mount_point.mkdir()
    process = multiprocessing.Process(
        target=fusepy.FUSE, args=(file, str(mount_point)),
        kwargs={"foreground": True, "nothreads": True, "big_writes": True})
    with contextlib.ExitStack() as stack:
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
        wait_until(mount_point.is_mount, "the FUSE mount")
        stack.callback(run_tool, "umount", "--lazy", mount_point)
        path.symlink_to(mount_point / "file")
        yield file
