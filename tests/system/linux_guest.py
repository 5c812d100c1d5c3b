"""Boots Debian's cloud kernel under software emulation, with BusyBox."""

import hashlib
import lzma
import re
import shutil
from pathlib import Path

from harness import find_binary
from volume_data import BLOCK_SIZE, run_tool

KERNEL_DIRECTORY = find_binary().parents[1] / "guest-kernel"
NEWER_KERNEL_DIRECTORY = KERNEL_DIRECTORY.with_name("guest-kernel-6.12")
SCRIPT_DIRECTORY = Path(__file__).parent / "guest"


def list_module_paths(kernel_directory, module_names):
    """Returns them with their dependencies, in load order."""
    [release_directory] = (kernel_directory / "lib" / "modules").iterdir()
    commands = run_tool("/sbin/modprobe", "--config", "/dev/null", "--dirname", kernel_directory,
                        "--set-version", release_directory.name, "--show-depends", "--all",
                        *module_names)
    return list(dict.fromkeys(re.findall(r"^insmod (\S+)", commands, re.MULTILINE)))


def build_initramfs(directory, init_name, module_names, program_paths, kernel_directory):
    root = directory / "initramfs"
    for name in ("bin", "dev", "etc", "mnt", "modules", "proc", "sys"):
        (root / name).mkdir(parents=True)
    shutil.copy(SCRIPT_DIRECTORY / init_name, root / "init")
    shutil.copy(SCRIPT_DIRECTORY / "write_files", root / "bin")
    shutil.copy("/bin/busybox", root / "bin")
    for path in program_paths:
        shutil.copy(path, root / "bin")
        run_tool("cp", "--parents", *re.findall(r"/\S+", run_tool("ldd", path)), root)
    for index, path in enumerate(list_module_paths(kernel_directory, module_names)):
        with (lzma.open if path.endswith(".xz") else open)(path, "rb") as module:
            (root / "modules" / f"{index:02}.ko").write_bytes(module.read())
    archive_path = directory / "initramfs.cpio"
    run_tool("cpio", "--create", "--format=newc", "-O", archive_path, cwd=root,
             input="".join(f"{path.relative_to(root)}\n" for path in sorted(root.rglob("*"))))
    return archive_path


def make_qemu_command(directory, init_name, module_names, program_paths=(),
                      kernel_directory=KERNEL_DIRECTORY):
    """`init_name` is a file in guest/. The caller adds the serial console and the devices."""
    return ["qemu-system-x86_64", "-accel", "tcg", "-m", "256", "-nodefaults", "-no-reboot",
            # Under QEMU 7.2, Linux 6.12 panics if it uses CMPXCHG16B.
            "-cpu", "qemu64,cx16=off",
            "-display", "none", "-kernel", next(kernel_directory.glob("boot/vmlinuz-*")),
            "-initrd", build_initramfs(directory, init_name, module_names, program_paths,
                                       kernel_directory),
            # The timer check fails at random when the emulator gets little CPU time.
            "-append", "console=ttyS0 quiet panic=-1 no_timer_check"]


def create_file_system(uri, image_path):
    """Fills a volume of 64 MiB with an empty ext4."""
    run_tool("mkfs.ext4", "-q", "-b", BLOCK_SIZE, image_path, "64M")
    run_tool("nbdcopy", image_path, uri)


def check_file_system(uri, image_path, output):
    """Compares a volume with the complete output of guest/write_files."""
    assert "guest finished" in output and "I/O error" not in output, output
    run_tool("nbdcopy", uri, image_path)
    run_tool("e2fsck", "-fn", image_path)
    checksums = re.findall(r"checksum (\w+) +/mnt/(\S+)", output)
    assert len(checksums) == 4
    for checksum, name in checksums:
        run_tool("debugfs", "-R", f"dump /{name} {name}", image_path, cwd=image_path.parent)
        assert hashlib.md5(image_path.with_name(name).read_bytes()).hexdigest() == checksum
