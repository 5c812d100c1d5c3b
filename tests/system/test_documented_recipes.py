"""The manual's shell commands are safe when they are pasted twice, or after a step has failed."""

import os
import re

import pytest

from documented_commands import DOCS_DIRECTORY, add_binary_to_path, find_code_block, run_recipe
from host_agent import run_agent
from volume_data import MIB, assert_contents, create_filled_volume, overwrite_volume

PAGE_NAME = "backups.md"
# These destroy data, or give access to it.
DESTRUCTIVE_COMMAND = re.compile(
    r"accept.data.loss|\b(mkfs|mv|ln|rm|qemu-img convert|(schedule|volume) set|host (grant|revoke)"
    r"|volume (clone|detach|rollback)|(controller|pool) remove|(snapshot|schedule|volume) delete)\b"
    r"|/grants ")


@pytest.mark.parametrize("page_name", sorted(path.name for path in DOCS_DIRECTORY.glob("*.md")))
def test_no_destructive_command_follows_a_failed_one(page_name):
    for block in re.findall(r"```sh\n(.*?)```", (DOCS_DIRECTORY / page_name).read_text(), re.S):
        text = re.sub(r" +#.*", "", block)
        commands = re.sub(r"(&&|\|\||\\|\|)\n", r"\1", text).strip().splitlines()
        for previous, command in zip(commands, commands[1:]):
            is_definition = re.match(r"\s*(\w+\(\) \{|\w+=[^$]*(\$\(date.*)?$)", previous)
            assert is_definition or not DESTRUCTIVE_COMMAND.search(command), command


@pytest.fixture(name="run_script")
def start_backup_server(cluster, scratch_directory):
    """Returns a function that runs commands in the directory of the backups."""
    for name in ("data", "log"):
        create_filled_volume(cluster, name, MIB)
    config_path = cluster.create_host("backup-server")

    def replace_socket(script):
        return script.replace("/run/symblock/nbd.sock", str(config_path.with_suffix(".sock")))

    def run_script(script, expected_status=0):
        run_recipe(replace_socket(script), expected_status, cwd=scratch_directory,
                   env=add_binary_to_path(cluster.get_environment()))

    (scratch_directory / "back-up").write_text(
        replace_socket(find_code_block(PAGE_NAME, "#!/bin/bash")))
    (scratch_directory / "back-up").chmod(0o755)
    run_script(find_code_block(PAGE_NAME, "host grant backup-server data"))
    with run_agent(config_path):
        yield run_script


def take_snapshots(cluster, snapshot_name):
    """Returns the contents of "data". Each snapshot has other contents than the one before."""
    overwrite_volume(cluster, "log")
    data = overwrite_volume(cluster, "data")
    cluster.run_command("snapshot", "create", f"data@{snapshot_name}", f"log@{snapshot_name}")
    return data


def test_backups_and_restores_replace_nothing(cluster, run_script, scratch_directory):
    def read_images():
        return {path.name: path.read_bytes() for path in scratch_directory.iterdir()
                if path.suffix in (".img", ".qcow2")}

    take_snapshots(cluster, "monday")
    take_snapshots(cluster, "tuesday")
    data = take_snapshots(cluster, "wednesday")
    recipes = [find_code_block(PAGE_NAME, text) for text in ("nbdcopy", "./back-up")]
    for recipe in recipes:
        run_script(recipe)
        run_script(re.sub(r"\bdata\b", "log", recipe))
    restore_recipe = find_code_block(PAGE_NAME, "volume create restored")
    run_script(restore_recipe)
    assert_contents(cluster, "restored", data)

    later_data = overwrite_volume(cluster, "restored")
    run_script(restore_recipe, expected_status=1)
    assert_contents(cluster, "restored", later_data)

    images = read_images()
    assert len(images) == 6
    for name in ("monday", "tuesday"):
        cluster.run_command("snapshot", "delete", f"data@{name}", f"log@{name}")
        take_snapshots(cluster, name)
    take_snapshots(cluster, "thursday")
    for recipe in recipes:
        run_script(recipe, expected_status=1)
    # These bases are another volume's, another snapshot's, and an earlier one's of the same name.
    for base in ("wednesday thursday log@wednesday.qcow2", "wednesday thursday data@tuesday.qcow2",
                 "tuesday thursday data@tuesday.qcow2"):
        run_script(f"./back-up data {base} qcow2", expected_status=1)
    run_script("./back-up data monday thursday data@monday.img raw", expected_status=1)
    run_script("./back-up data wednesday thursday data@wednesday.qcow2 raw", expected_status=1)
    run_script("mv data@monday.img moved && ./back-up data wednesday thursday "
               "data@wednesday.qcow2 qcow2", expected_status=1)
    run_script("mv moved data@monday.img")
    assert read_images() == images
    run_script("./back-up data wednesday thursday data@wednesday.qcow2 qcow2")


def test_an_import_replaces_no_data(cluster, run_script, scratch_directory):
    (scratch_directory / "image.raw").write_bytes(data := os.urandom(MIB))
    run_script("qemu-img convert -f raw -O qcow2 image.raw image.qcow2")
    cluster.create_volume("disk", MIB)
    cluster.run_command("host", "grant", "backup-server", "disk")
    recipe = find_code_block("attaching-hosts.md", "image.qcow2")
    recipe = recipe.replace("sudo ", "").replace(" --config /etc/symblock/host.toml", "")
    run_script(recipe)
    assert_contents(cluster, "disk", data)
    data = overwrite_volume(cluster, "disk")
    run_script(recipe, expected_status=1)
    assert_contents(cluster, "disk", data)
