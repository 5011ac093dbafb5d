import dataclasses

import pytest
from etcd_support import SECRET, require_etcd

from orbital_rebalancer.etcd.config import build_loopback_addresses, configure_cluster


@pytest.mark.parametrize(
    ("version", "prefix"), [("3.5.21", "experimental-"), ("3.6.0", ""), ("3.7.4", "")]
)
def test_command_line_uses_the_flag_that_the_version_defines(tmp_path, version, prefix):
    require_etcd()
    executable = tmp_path / "etcd"
    executable.write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    executable.chmod(0o755)
    config = configure_cluster(tmp_path / "data", build_loopback_addresses(12379), SECRET)
    command = dataclasses.replace(config, executable=str(executable)).build_command(0, None)
    assert f"--{prefix}peer-skip-client-san-verification=true" in command
    assert any(flag.startswith("--experimental") for flag in command) == bool(prefix)
