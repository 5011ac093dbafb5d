from support.launcher_fixtures import (  # noqa: F401
    etcd_access,
    etcd_settings,
    host_addresses,
    orbit_reference,
    reference,
    reopen_alone,
    resume_host,
    start_host,
    start_launcher,
    start_run,
)
