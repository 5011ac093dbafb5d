"""The `etcd` command."""

import signal
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.cli.output import print_message, print_table

_POLL_INTERVAL_S = 0.2

SecretFileOption = Annotated[
    Path | None,
    typer.Option(help="The secret for mutual TLS. Default: $ORBITAL_REBALANCER_SECRET."),
]


def run_etcd(
    directory: Annotated[Path, typer.Argument(help="Where this host's members keep their data.")],
    members: Annotated[
        str | None,
        typer.Option(
            metavar="HOST[:PORT],...",
            help="The three members, in the same order on every host. Each uses PORT (default "
            "12379) and the next two ports. Default: three members on loopback.",
        ),
    ] = None,
    index: Annotated[
        int | None,
        typer.Option(min=0, max=2, help="Run only this one of --members, counted from 0."),
    ] = None,
    secret_file: SecretFileOption = None,
    quota_gib: Annotated[int, typer.Option(min=1, max=1024, help="Database size limit.")] = 8,
) -> None:
    """Run a three-member etcd for the commit log, or this host's member of one, until stopped."""
    from orbital_rebalancer.etcd import config as etcd_config
    from orbital_rebalancer.runtime.hosts.etcd_cluster import run_members
    from orbital_rebalancer.transport.addresses import is_loopback
    from orbital_rebalancer.transport.credentials import read_secret

    if members is None:
        addresses = etcd_config.build_loopback_addresses(etcd_config.DEFAULT_PORT)
    else:
        addresses = etcd_config.parse_addresses(members)
    if index is None and not all(is_loopback(address.host) for address in addresses):
        raise InputError("--index is required when --members names hosts beyond loopback")
    secret = read_secret(secret_file)
    config = etcd_config.configure_cluster(directory, addresses, secret, quota_gib * 2**30)
    indices = range(len(addresses)) if index is None else [index]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt), run_members(config, indices) as cluster:
        while not cluster.is_ready():
            time.sleep(_POLL_INTERVAL_S)
        typer.echo(f"cluster.etcd_endpoints={msgspec.json.encode(config.endpoints).decode()}")
        while True:
            time.sleep(_POLL_INTERVAL_S)
            for member_index, supervisor in list(cluster.supervisors.items()):
                if supervisor.poll() is not None:
                    with suppress(InputError):  # Its etcd may not have released the ports yet.
                        cluster.start_member(member_index)


def free_etcd_space(
    endpoints: Annotated[
        str, typer.Argument(metavar="ENDPOINT,...", help="All of cluster.etcd_endpoints.")
    ],
    delete: Annotated[
        list[str] | None,
        typer.Option(metavar="RUN_NAME", help="Delete the log with this run name or log id."),
    ] = None,
    secret_file: SecretFileOption = None,
) -> None:
    """List the commit logs in etcd, reclaim unused space, and end a quota alarm."""
    from orbital_rebalancer.storage.commit_log import LogUnavailableError
    from orbital_rebalancer.storage.etcd_log import free_space
    from orbital_rebalancer.storage.run_registry import ListedLog, delete_runs, list_logs
    from orbital_rebalancer.transport.credentials import derive_credentials, read_secret

    urls, secret = [url.strip() for url in endpoints.split(",")], read_secret(secret_file)
    with tempfile.TemporaryDirectory() as key_directory:
        credentials = None if secret is None else derive_credentials(secret, Path(key_directory))
        try:
            delete_runs(urls, credentials, delete or ())
            rows = list_logs(urls, credentials)
            free_space(urls, credentials)
        except LogUnavailableError as error:
            raise InfeasibleError(str(error)) from error
    print_table(ListedLog._fields, rows)
    if rows:
        print_message(
            "For more room, --delete a log that you will not resume, or restart `etcd` with a "
            "larger --quota-gib and repeat this command."
        )
