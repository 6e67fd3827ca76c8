#!/bin/bash
# Times one cold stream of $GIGABYTES (4), and a job that writes and keeps 10,000 small files and 500 MB. It needs root.
#
#   bench/stream-and-layer.sh FARSNAP
set -euo pipefail
farsnap=$1
scratch=$(mktemp -d)
trap '"$farsnap" lab down "$scratch/lab" >/dev/null; rm -rf "${scratch:?}"' EXIT
mkdir -p "$scratch"/{copies/1,at}
head -c "${GIGABYTES:-4}GB" /dev/urandom >"$scratch/copies/1/stream"
"$farsnap" publish "$scratch/copies/1" >/dev/null
"$farsnap" lab up "$scratch/lab" --source "directory:$scratch/copies/*" --store-capacity 10GB >/dev/null
job() { "$farsnap" run --config "$scratch/lab/worker-0.toml" --at "$scratch/at" "$@"; }
TIMEFORMAT='stream %R'
time job -- dd if="$scratch/at/stream" of=/dev/null bs=1M status=none
TIMEFORMAT='save %R'
time job --writable="$scratch/kept" -- sh -c "cd $scratch/at && seq 10000 | split -l 1 -a 4 && head -c 500MB /dev/urandom >large"
TIMEFORMAT='load %R'
time job --writable="$scratch/kept" -- true
