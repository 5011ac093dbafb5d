"""The documented import path of run_local_etcd."""

from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd

__all__ = ["run_local_etcd"]
