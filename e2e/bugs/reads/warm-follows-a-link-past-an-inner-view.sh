#!/bin/bash
# A job on an old pin runs another, which has the newest snapshot of one subtree at its usual path in the first one's view. There `warm` is given a path at which the
# job reads a file of the inner view. It warms the outer view's version and exits 0, so with the source down the read fails. The control gives the plain path.
#   BY=link (default), dots, glob or directory
# Promise (WARM1, WARM5): "A path in a view means that view's snapshot".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/p" "$DATA/code"
ln -s p "$DATA/latest"
head -c 1M /dev/urandom >"$DATA/p/input"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must on worker-0 pin old >/dev/null
head -c 2M /dev/urandom >"$DATA/p/input"
must snap >/dev/null
declare -A paths=([link]=latest/input [dots]=code/../p/input [glob]='*/input' [directory]=.)
path=$(control && echo p/input || echo "${paths[${BY:-link}]}")
nested() { on worker-0 run --pin old --at "$W/at" -- "$FARSNAP" run --pin new --subtree p --read-timeout 3s --at "$W/at/p" -- "$@"; }
said=$(nested "$FARSNAP" warm "$W/at/$path" 2>&1) || held "warm failed: $said"
must lab kill source
nested cmp "$W/at/p/input" "$DATA/p/input" || bug "warm of $path exited 0, and the job's file of 2 MiB is cold; it said: $said"
held "the file is hydrated"
