"""Boots Debian's cloud kernel under software emulation, with BusyBox."""

import re
import shutil
from pathlib import Path

from harness import find_binary
from volume_data import run_tool

KERNEL_DIRECTORY = find_binary().parents[1] / "guest-kernel"


def list_module_paths(module_names):
    """Returns them with their dependencies, in load order."""
    [release_directory] = (KERNEL_DIRECTORY / "lib" / "modules").iterdir()
    commands = run_tool("/sbin/modprobe", "--config", "/dev/null", "--dirname", KERNEL_DIRECTORY,
                        "--set-version", release_directory.name, "--show-depends", "--all",
                        *module_names)
    return list(dict.fromkeys(re.findall(r"^insmod (\S+)", commands, re.MULTILINE)))


def build_initramfs(directory, init_name, module_names, program_paths):
    root = directory / "initramfs"
    for name in ("bin", "dev", "etc", "mnt", "modules", "proc", "sys"):
        (root / name).mkdir(parents=True)
    shutil.copy(Path(__file__).parent / "guest" / init_name, root / "init")
    shutil.copy("/bin/busybox", root / "bin")
    for path in program_paths:
        shutil.copy(path, root / "bin")
        run_tool("cp", "--parents", *re.findall(r"/\S+", run_tool("ldd", path)), root)
    for index, path in enumerate(list_module_paths(module_names)):
        shutil.copy(path, root / "modules" / f"{index:02}.ko")
    archive_path = directory / "initramfs.cpio"
    run_tool("cpio", "--create", "--format=newc", "-O", archive_path, cwd=root,
             input="".join(f"{path.relative_to(root)}\n" for path in sorted(root.rglob("*"))))
    return archive_path


def make_qemu_command(directory, init_name, module_names, program_paths=()):
    """`init_name` is a file in guest/. The caller adds the serial console and the devices."""
    return ["qemu-system-x86_64", "-accel", "tcg", "-m", "256", "-nodefaults", "-no-reboot",
            "-display", "none", "-kernel", next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*")),
            "-initrd", build_initramfs(directory, init_name, module_names, program_paths),
            # The timer check fails at random when the emulator gets little CPU time.
            "-append", "console=ttyS0 quiet panic=-1 no_timer_check"]
