"""The agent is in the kernel's block I/O path, so it calls prctl(PR_SET_IO_FLUSHER)."""

import errno
from pathlib import Path

import seccomp

from host_agent import read_agent_log, run_agent

PR_SET_IO_FLUSHER = 57
UNIT_DIRECTORY = Path(__file__).parents[2] / "packaging" / "systemd"


def test_agent_warns_exactly_if_the_call_fails(cluster):
    """A filter supplies the call's result, because containers lack CAP_SYS_RESOURCE."""
    config_path = cluster.create_host("host")
    for code in (0, errno.EPERM):
        rules = seccomp.SyscallFilter(seccomp.ALLOW)
        rules.add_rule(seccomp.ERRNO(code), "prctl", seccomp.Arg(0, seccomp.EQ, PR_SET_IO_FLUSHER),
                       seccomp.Arg(1, seccomp.EQ, 1))
        with run_agent(config_path, preexec_fn=rules.load):
            assert ("CAP_SYS_RESOURCE" in read_agent_log(config_path)) == (code != 0)


def test_only_the_agents_unit_has_the_capability():
    common_text = (UNIT_DIRECTORY / "symblock-.service.d" / "10-common.conf").read_text()
    for role in ("agent", "controller@", "etcd@", "pool@"):
        # systemd reads the common file after the unit.
        text = (UNIT_DIRECTORY / f"symblock-{role}.service").read_text() + common_text
        settings = dict(line.split("=", 1) for line in text.splitlines() if "=" in line)
        expected = "CAP_SYS_RESOURCE" if role == "agent" else ""
        assert settings["CapabilityBoundingSet"] == expected
        assert settings.get("AmbientCapabilities", "") == expected
