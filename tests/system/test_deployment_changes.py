"""Edits of a running cluster's file: addresses, names and failure domains."""

import contextlib
import re

import pytest

from deployment import ROLES, Deployment, read_all_files, run_init
from harness import wait_until
from volume_data import MIB, assert_contents, create_filled_volume


@pytest.fixture
def define_deployment(scratch_directory):
    with contextlib.ExitStack() as stack:
        def define(*init_arguments):
            deployment = Deployment(scratch_directory, *init_arguments)
            stack.callback(deployment.destroy)
            return deployment

        yield define
        for log_path in sorted(scratch_directory.glob("*.log")):
            print(f"--- {log_path}", *log_path.read_text().splitlines()[-10:], sep="\n")


@pytest.fixture
def deployment(define_deployment):
    return define_deployment()


def move_machine(deployment, old_number, new_number):
    deployment.edit_cluster_file(*map(deployment.get_address, (old_number, new_number)))


def add_pool_entry(deployment, domain_line=""):
    """Adds a second pool node to machine a."""
    with deployment.cluster_path.open("a") as file:
        file.write(f'\n[[pool]]\nname = "second-pool"\naddress = "{deployment.get_address(1)}"\n'
                   f'port = 7400\ncapacity = "1G"\ndata_dir = "second-pool"\n{domain_line}\n')


def remove_entries(text, name_pattern):
    entries = re.split(r"(?=^\[\[)", text, flags=re.MULTILINE)
    return "".join(entry for entry in entries if not re.search(f"name = .{name_pattern}", entry))


def get_pool_domains(status):
    return {node["name"]: node["failure_domain"] for node in status["pool_nodes"]}


def test_every_machine_changes_its_address_in_turn(deployment):
    deployment.start()
    deployment.wait_until_ready()
    for number, machine in enumerate("abc", 1):
        names = [f"{machine}-{role}" for role in ROLES]
        deployment.kill_nodes(*names)
        move_machine(deployment, number, number + 4)
        run_init(deployment, "--update")
        for name in names:
            deployment.start_node(name)
        url = f"https://{deployment.get_address(number + 4)}:7600"
        expected_member = {"name": names[0], "state": "up", "url": url}
        deployment.wait_for_status(lambda status: expected_member in status["etcd_members"], url)
        assert len(deployment.wait_until_ready()["etcd_members"]) == 3
    # The nodes of machine a have read none of the remaining members' addresses from the file.
    deployment.kill_nodes("a-etcd", "b-controller", "c-controller")
    deployment.create_volume("disk", MIB)


def test_a_member_with_a_new_name_and_address_replaces_only_a_stopped_one(deployment):
    deployment.start()
    deployment.wait_until_ready()
    deployment.cluster_path.write_text(
        remove_entries(deployment.cluster_path.read_text(), "a-etcd")
        + f'\n[[etcd]]\nname = "d-etcd"\naddress = "{deployment.get_address(4)}"\n'
        'client_port = 7600\npeer_port = 7601\ndata_dir = "d-etcd"\n')
    run_init(deployment, "--update")
    deployment.start_node("d-etcd")
    wait_until(lambda: "Stop the member that d-etcd replaces" in deployment.read_log("d-etcd"),
               "the refusal of a fourth member")
    deployment.kill_nodes("a-etcd")
    deployment.wait_until_ready()
    deployment.kill_nodes("b-etcd")
    deployment.create_volume("disk", MIB)


def test_a_change_of_two_addresses_is_refused_and_can_be_reverted(deployment):
    deployment.start()
    deployment.wait_until_ready()
    original_text = deployment.cluster_path.read_text()
    move_machine(deployment, 1, 5)
    move_machine(deployment, 2, 6)
    assert "only one can change" in run_init(deployment, "--update", expected_status=2).stderr
    deployment.kill_nodes("a-etcd", "b-etcd")
    deployment.start()
    wait_until(lambda: "restore the address" in deployment.read_log("a-etcd"), "the refusal")
    deployment.kill_nodes("a-etcd", "b-etcd")
    deployment.cluster_path.write_text(original_text)
    deployment.start()
    deployment.wait_until_ready()


def test_init_refuses_another_number_of_members(deployment):
    deployment.cluster_path.write_text(
        remove_entries(deployment.cluster_path.read_text(), "[bc]-etcd"))
    files = read_all_files(deployment)
    assert "from 3 to 1" in run_init(deployment, "--update", expected_status=2).stderr
    assert read_all_files(deployment) == files


def test_init_deletes_the_bundles_of_removed_machines(deployment):
    original_text = deployment.cluster_path.read_text()
    run_init(deployment, "--update", "--storage", f"d={deployment.get_address(4)}",
             f"e={deployment.get_address(5)}")
    bundles_directory = deployment.directory / "bundles"
    (bundles_directory / "e" / "notes").write_text("rack 7")
    deployment.cluster_path.write_text(original_text)
    run_init(deployment, "--update")
    assert sorted(path.name for path in bundles_directory.iterdir()) == ["a", "b", "c", "e"]
    assert [path.name for path in (bundles_directory / "e").iterdir()] == ["notes"]


def test_a_node_without_a_failure_domain_gets_that_of_its_machine(deployment):
    add_pool_entry(deployment)
    run_init(deployment, "--update")
    deployment.start()
    assert get_pool_domains(deployment.wait_until_ready())["second-pool"] == "a"


def test_a_second_failure_domain_at_one_address_is_refused(deployment):
    deployment.start()
    deployment.wait_until_ready()
    add_pool_entry(deployment, 'failure_domain = "other"')
    message = f"address {deployment.get_address(1)} is in more than one failure domain"
    assert message in run_init(deployment, "--update", expected_status=2).stderr
    # Only the map shows the conflict of the second file.
    text = deployment.cluster_path.read_text()
    for cluster_text in (text, remove_entries(text, "a-(pool|controller)")):
        deployment.cluster_path.write_text(cluster_text)
        result = deployment.run_command("run", "pool", "--cluster-file", deployment.cluster_path,
                                        "second-pool", expected_status=1, timeout_seconds=60)
        assert message in result.stderr
    assert "second-pool" not in get_pool_domains(deployment.get_status())


def test_an_existing_conflict_is_reported_until_the_node_is_drained(define_deployment):
    deployment = define_deployment("--etcd", "a={network}.1")
    deployment.add_agent()
    add_pool_entry(deployment)
    text = deployment.cluster_path.read_text()
    # With only machine a, this is a local cluster, so it gets the map that release 0.1.0 made.
    deployment.cluster_path.write_text(
        remove_entries(text, "[bc]-") + f'failure_domain = "{deployment.get_address(1)}"\n')
    deployment.start()
    deployment.wait_for_status(lambda status: len(status["pool_nodes"]) == 2, "two pool nodes")
    data = create_filled_volume(deployment, "disk", 8 * MIB)
    deployment.kill_nodes(*deployment.processes)

    deployment.cluster_path.write_text(text)
    deployment.start()
    status = deployment.wait_for_status(
        lambda status: len(status["pool_nodes"]) == 4 and len(status["risks"]) == 2, "two risks")
    assert status["health"] == "degraded"
    etcd_risk, conflict = status["risks"]
    assert "etcd has only one member" in etcd_risk
    assert "more than one failure domain" in conflict
    assert "second-pool" in conflict
    assert_contents(deployment, "disk", data)

    deployment.run_command("pool", "drain", "second-pool")
    deployment.kill_nodes("second-pool")
    deployment.start_node("second-pool")
    deployment.wait_for_status(lambda status: get_pool_domains(status)["second-pool"] == "a",
                               "the move to domain a")
    deployment.run_command("pool", "resume", "second-pool")
    status = deployment.wait_for_status(lambda status: status["risks"] == [etcd_risk], "one risk")
    assert status["health"] == "degraded"
    assert_contents(deployment, "disk", data)


def test_an_etcd_majority_in_one_failure_domain_degrades_health(define_deployment):
    deployment = define_deployment("--controller", "d={network}.4@a", "--etcd", "a={network}.1",
                                   "b={network}.2", "d={network}.4")
    deployment.start()
    risk = ('One failure would stop takeovers: failure domain "a" has 2 of 3 etcd members. '
            "Move members to other failure domains.")
    status = deployment.wait_for_status(lambda status: status["risks"] == [risk], "only that risk")
    assert status["health"] == "degraded"
