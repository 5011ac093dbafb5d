# One job on three containers, with three more for etcd.
# docs/guides/slurm-and-containers.md explains it.
#
# JOB_DIRECTORY holds scenario.toml and its inputs. The results are in its subdirectory runs/host-0.
x-service: &service
  build: {context: ../.., dockerfile: examples/deployment/Dockerfile}
  init: true
  restart: "on-failure:3"  # a name resolves only once its container runs
  working_dir: /job
  volumes: ["${JOB_DIRECTORY:?}:/job"]
  environment: [ORBITAL_REBALANCER_SECRET]
  ulimits: {nofile: 65536}

services:
  etcd-0:
    <<: *service
    command: etcd runs/etcd-0 --index 0 --members etcd-0,etcd-1,etcd-2
  etcd-1:
    <<: *service
    command: etcd runs/etcd-1 --index 1 --members etcd-0,etcd-1,etcd-2
  etcd-2:
    <<: *service
    command: etcd runs/etcd-2 --index 2 --members etcd-0,etcd-1,etcd-2
  host-0:
    <<: *service
    command: >-
      launch scenario.toml --output runs/host-0 --index 0 --hosts host-0,host-1,host-2
      --run-name job --set cluster.standby_count=2
      --set 'cluster.etcd_endpoints=["https://etcd-0:12379","https://etcd-1:12379","https://etcd-2:12379"]'
  host-1:
    <<: *service
    command: >-
      launch scenario.toml --output runs/host-1 --index 1 --hosts host-0,host-1,host-2
      --run-name job --set cluster.standby_count=2
      --set 'cluster.etcd_endpoints=["https://etcd-0:12379","https://etcd-1:12379","https://etcd-2:12379"]'
  host-2:
    <<: *service
    command: >-
      launch scenario.toml --output runs/host-2 --index 2 --hosts host-0,host-1,host-2
      --run-name job --set cluster.standby_count=2
      --set 'cluster.etcd_endpoints=["https://etcd-0:12379","https://etcd-1:12379","https://etcd-2:12379"]'
