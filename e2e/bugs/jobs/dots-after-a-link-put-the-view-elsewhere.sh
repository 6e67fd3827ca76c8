#!/bin/bash
# A user works in ~/code, a link to a project's directory, and types `run --at "$PWD/../data"`. The view covers ~/data instead,
# so the command reads what the worker has at that path, and succeeds. Breaks MOUNT2.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$W/home/data" "$W/project/code" "$W/project/data"
ln -s "$W/project/code" "$W/home/code"
echo "the snapshot's" >"$DATA/input" && echo "an old local copy" >"$W/project/data/input"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
at=$W/home/code/../data
! control || at=$W/project/code/../data

if ! got=$(on worker-0 run --at "$at" -- cat "$at/input"); then
	! control || broken "run failed"
	must on worker-0 run --at "$W/project/data" -- true
	held "run refused the path"
fi
[ "$got" = "the snapshot's" ] || bug "at the path of --at, the job read '$got'"
held "the job read the snapshot's file"
