from checker.conftest import recorded_directory, run  # noqa: F401
from cluster.conftest import (  # noqa: F401
    etcd_settings,
    host_addresses,
    start_host,
    start_launcher,
    start_run,
)
