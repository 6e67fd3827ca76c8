#!/bin/bash
# A script gives its workers `--pin "$NAME"`, and the variable is empty: it is unset, or is the $FARSNAP_PIN of a job without a named pin.
# `run` takes that for no flag, so each worker silently gets the newest snapshot. `pin ""` and `--farsnap-pin=` are refused. Breaks TREE3, PIN11.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 2 --catalogs 1 --stores 1

name=
! control || name=job-1
first=$(on worker-0 run --at "$W/at" --pin "$name" -- cat "$W/at/file" 2>"$W/said") || {
	grep -qi pin "$W/said" && ! control && held "it was refused: $(cat "$W/said")"
	broken "the first worker failed: $(cat "$W/said")"
}
echo two >"$DATA/file"
must snap >/dev/null
second=$(on worker-1 run --at "$W/at" --pin "$name" -- cat "$W/at/file") || broken "the second worker failed"
[ "$first" = "$second" ] || bug "two workers gave --pin '$name', and read '$first' and '$second' with no warning"
held "both workers read '$first'"
