#!/bin/bash
# A script ignores SIGQUIT, SIGTERM and others, and then starts a job. Under `run` the command no longer ignores them. Breaks MOUNT4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
mkdir -p "$W/at"
# The control is the same command without `run`.
run=("$FARSNAP" run --at "$W/at" --)
control && run=()
ignored() { FARSNAP_CONFIG=$LAB/worker-0.toml timeout -k 5 120 bash -c 'trap "" QUIT PIPE TERM USR1; exec "$@"' - "$@" grep SigIgn /proc/self/status; }
want=$(ignored) && got=$(ignored "${run[@]}") || broken "the job failed"
[ "$got" = "$want" ] || bug "the command has $got, and not $want"
held "the command ignores what its caller did"
