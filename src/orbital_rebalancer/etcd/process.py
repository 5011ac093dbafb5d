"""Starts a supervisor process and passes it the cluster configuration."""

import os
import subprocess
import sys

import msgspec

from orbital_rebalancer.base.processes.child_process import start_child
from orbital_rebalancer.etcd.config import ClusterConfig


def start_supervisor(config: ClusterConfig, index: int) -> subprocess.Popen[bytes]:
    """Start the supervisor of member `index`. It logs to standard error."""
    module = "orbital_rebalancer.etcd.member"
    encoded_config = msgspec.json.encode(config, enc_hook=os.fspath).decode()
    return start_child([sys.executable, "-P", "-m", module, encoded_config, str(index)])


def decode_config(text: str) -> ClusterConfig:
    return msgspec.json.decode(text, type=ClusterConfig, dec_hook=lambda kind, value: kind(value))
