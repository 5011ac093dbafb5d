"""Open bugs of runs whose log is in etcd."""

import contextlib
import json
import shutil

from cluster.test_log_identity import (
    ENVIRONMENT,
    SHORT_JOB,
    downgrade_archive_marker,
    start_hosts,
    wait_for_exits,
)
from etcd_support import SECRET
from known_issues.support import guard_setup, mark_known_issue

from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.transport.credentials import derive_credentials


@mark_known_issue("0.3.0 did not record the length at which a job finished")
def test_finished_backup_is_refused_after_an_extension_under_format_3(
    start_host, start_launcher, etcd_settings, tmp_path
):
    def extend_host(path, *options):
        arguments = "resume", path, "--set=training.horizon_s=200", *options
        return start_launcher(path, *arguments, environment=ENVIRONMENT)

    with guard_setup():
        wait_for_exits(launchers := start_hosts(start_host, SHORT_JOB), 3, 0, 0)
        paths = [launcher.directory for launcher in launchers]
        backup = shutil.copytree(paths[0], tmp_path / "backup")
        wait_for_exits(list(map(extend_host, paths)), 3, 0, 0)
        shutil.rmtree(paths[0])
        backup.rename(paths[0])
        endpoints = json.loads(etcd_settings["cluster.etcd_endpoints"])
        credentials = derive_credentials(SECRET, tmp_path / "tls")
        with contextlib.closing(EtcdLog(endpoints, tmp_path.name, credentials)) as log:
            downgrade_archive_marker(log, 3)
    extend_host(paths[0], "--set=cluster.stall_timeout_s=2").wait(exit_status=1)
