#!/bin/bash
# A project's directory is a nested btrfs subvolume. A job that walks the tree finds it empty, and gets no error; `status`
# has only a note. The control's is a plain directory.
# Cause: `placeholder` in internal/source/driver/btrfs/item.go lists it as an ordinary empty directory, as drivers.md says.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
btrfs_source 300M
if control; then mkdir "$DATA/project"; else must btrfs -q subvolume create "$DATA/project"; fi
fill "$DATA/project" 5 1K
fill "$DATA/other" 5 1K
up_or_refused --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
LIMIT=40 on worker-0 run --at "$W/at" -- find "$W/at" -type f >"$W/found" 2>"$W/said" || refused "$(last_line "$W/said")"
n=$(wc -l <"$W/found")
[ "$n" = 10 ] || ! grep -q project "$W/said" || held "the job was told: $(last_line "$W/said")"
[ "$n" = 10 ] || bug "find saw $n of 10 files, and exited with 0"
held "find saw all 10 files"
