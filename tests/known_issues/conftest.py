from support.launcher_fixtures import (  # noqa: F401
    etcd_settings,
    host_addresses,
    start_host,
    start_launcher,
)
