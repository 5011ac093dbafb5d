#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill
#
# Runs one job on every node of a Slurm allocation, which needs at least three:
#
#     sbatch --nodes=5 slurm_job.sh OUTPUT_DIRECTORY SCENARIO [OPTIONS OF launch ...]
#
# OUTPUT_DIRECTORY may be on a shared file system. The results are in its subdirectory host-0.
# To continue a job that has stopped, submit the same command for the same nodes.
set -euo pipefail

output_directory=$1
shift
etcd_port=${ETCD_PORT:-12379}
launch_port=${LAUNCH_PORT:-13000}
mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
if ((${#nodes[@]} < 3)); then
    echo "etcd needs 3 nodes, but the allocation has ${#nodes[@]}" >&2
    exit 2
fi

join_entries() { printf "$1," "${@:2}" | sed 's/,$//'; }
hosts=$(join_entries "%s:$launch_port" "${nodes[@]}")
members=$(join_entries "%s:$etcd_port" "${nodes[@]:0:3}")
endpoints=$(join_entries "\"https://%s:$etcd_port\"" "${nodes[@]:0:3}")
export ORBITAL_REBALANCER_SECRET=${ORBITAL_REBALANCER_SECRET:-$(openssl rand -hex 32)}

# The task on the i-th node has the index i. The failure of one task must not end the others.
step_options=(--overlap --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none)

srun "${step_options[@]}" --nodes=3 --ntasks=3 --nodelist="$(join_entries %s "${nodes[@]:0:3}")" \
    bash -c 'exec orbital-rebalancer etcd "$0/etcd-$SLURM_PROCID" --index "$SLURM_PROCID" "$@"' \
    "$output_directory" --members "$members" &
etcd_step=$!
trap 'kill "$etcd_step"; wait' EXIT

srun "${step_options[@]}" --nodes="${#nodes[@]}" --ntasks="${#nodes[@]}" \
    bash -c 'exec orbital-rebalancer launch --output "$0/host-$SLURM_PROCID" --index "$SLURM_PROCID" "$@"' \
    "$output_directory" --hosts "$hosts" --run-name job --set cluster.standby_count=2 \
    --set "cluster.etcd_endpoints=[$endpoints]" "$@"
