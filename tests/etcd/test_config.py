import dataclasses

import pytest
from support.etcd import SECRET, require_etcd

from orbital_rebalancer.etcd.config import build_loopback_addresses, configure_cluster


@pytest.mark.processes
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


def test_another_secret_leaves_the_key_files_of_the_first(tmp_path):
    require_etcd()
    addresses = build_loopback_addresses(12379)
    credentials = configure_cluster(tmp_path, addresses, SECRET).credentials
    paths = (credentials.ca_path, credentials.certificate_path, credentials.key_path)
    contents = [path.read_bytes() for path in paths]
    configure_cluster(tmp_path, addresses, f"not {SECRET}")
    assert [path.read_bytes() for path in paths] == contents
