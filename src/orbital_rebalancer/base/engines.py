"""How the nodes of a run are executed. The engine never changes a result."""

from typing import Literal, get_args

from orbital_rebalancer.base.errors import InputError

Engine = Literal["processes", "in-process"]
ENGINES: tuple[Engine, ...] = get_args(Engine)


def parse_engine(name: object) -> Engine:
    if name not in ENGINES:
        raise InputError(f"engine {name!r}: expected {' or '.join(ENGINES)}.")
    return ENGINES[ENGINES.index(name)]


def require_supported_log(engine: Engine, etcd_endpoints: tuple[str, ...]) -> None:
    if engine == "in-process" and etcd_endpoints:
        raise InputError(
            "the in-process engine runs on one host with a SQLite log, so it cannot use "
            "cluster.etcd_endpoints. Remove that key, or use --engine processes."
        )
