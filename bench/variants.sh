#!/bin/bash
# Runs variants of the burst on this machine with $MOUNTS mounts (60), 5M files and caches of 1 GiB,
# and prints a line for each. It needs root and jq.
#
#   bench/variants.sh LAB 'plain mixed similar again checkpoint faults rack warmed kept shard real-1 real-20' [FLAG...]
#
# LAB is this checkout's binary. The flags go to `lab burst`, such as --program OTHER.
# The real variants need btrfs-progs, and a Python environment at $PYTHON_ENV.
set -euo pipefail
lab=$1 variants=$2
shift 2
scratch=$(mktemp -d)
trap 'if mountpoint -q "$scratch/btrfs"; then umount "$scratch/btrfs"; fi; rm -rf "${scratch:?}"' EXIT

status=0
for variant in $variants; do
  flags=(--variant "$variant" --files 5M --workers "${MOUNTS:-60}" --mounts "${MOUNTS:-60}" --look-ahead)
  case $variant in
  warmed) flags=("${flags[@]:2}" --warm) ;;
  kept) flags=("${flags[@]:2:6}" --keep) ;; # without look-ahead
  shard) flags=(--variant shard --files 1M --workers 5 --mounts 5) ;;
  real-*)
    if ! mountpoint -q "$scratch/btrfs"; then
      truncate -s 8G "$scratch/image"
      mkfs.btrfs -q "$scratch/image" >&2
      mkdir "$scratch/btrfs"
      mount -o loop "$scratch/image" "$scratch/btrfs"
    fi
    n=${variant#real-}
    flags=(--variant real --env "$PYTHON_ENV" --btrfs "$scratch/btrfs" --workers "$n" --mounts "$n" --look-ahead)
    ;;
  esac
  "$lab" lab burst "${flags[@]}" --cache 1GiB --json "$@" 2>"$scratch/log" |
    jq -r --arg name "$variant" 'def r: if . == null then "-" else . * 100 | round / 100 end;
      "\($name): p99 \(.job_ready_p99_seconds | r) p50 \(.job_ready_p50_seconds | r) first \(.first_job_ready_seconds | r)"
      + " before \(.earlier_rounds[0].job_ready_p99_seconds | r) local \(.local_disk_seconds | r) diff \(.diff_applied_seconds | r)"
      + " cpu \(.agent_and_reader_cpu_seconds | r) reader \(.processes.mounts.cpu_seconds / .mounts | r)"
      + " in/read \(if .read_bytes > 0 then .processes.agent.input_bytes / .read_bytes else null end | r) read_mb \(.read_bytes / .mounts / 1e6 | round)"
      + (if .environments then " environments \(.environments) sent \(.shared_sent_over_one_environment | r)" else "" end)
      + " wrong \(.wrong) failed \(.failed_workers) lost \(.lost_workers // 0)"' ||
    { tail -n 2 "$scratch/log"; status=1; }
done
exit $status
