"""The replicator outlasts a prohibited route and a target that is set up anew."""

import shutil
import subprocess

from harness import find_binary, wait_until
from test_replication import link  # noqa: F401
from volume_data import MIB, create_filled_volume


def test_a_prohibited_route_is_no_denial_of_access(cluster):
    script = ("ip link set lo up && ip rule add pref 100 lookup local && ip rule del pref 0 && "
              'ip rule add pref 10 prohibit && exec "$0" volume create disk --size 1M')
    result = subprocess.run(["unshare", "--map-root-user", "--net", "sh", "-c", script,
                             find_binary()], env=cluster.get_environment(), capture_output=True,
                            text=True, timeout=120)
    assert "no controller" in result.stderr and "access denied" not in result.stderr


def test_the_replicator_reaches_a_target_that_was_set_up_anew(link):  # noqa: F811
    target = link.target
    create_filled_volume(link.source, "disk", MIB)
    link.create_schedule("disk", interval="2s")
    with link.run_replicator() as process:
        assert "the target has" in process.stderr.readline()
        target.destroy()
        for name in target.get_node_names("controller"):
            shutil.rmtree(target.directory / name)
        target.start()
        wait_until(lambda: target.run_query("snapshot", "list"), "a round")
