#!/bin/bash
# A job reads each plain file of its snapshot (B1). A folder above a nested mount that no snapshot has had is renamed, a plain one takes its name, and the site
# takes a snapshot before the source's next look. The plain one gives EIO in that snapshot. In the control the source has looked first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir -p "$DATA/.snapshots" "$DATA/run/out"
take() { echo "$1" >"$DATA/version" && must btrfs -q subvolume snapshot -r "$DATA" "$DATA/.snapshots/$1"; }
take 1
up --source "btrfs:$DATA" --follow "$DATA/.snapshots/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
must mount -t tmpfs tmpfs "$DATA/run/out"
must within 30 grep -qs '"stays"' "$LAB/data/source/mounts.json"

control || each pause source # It looks once a second.
must mv "$DATA/run" "$DATA/run.old"
! control || must within 30 grep -q '"missed": *"2' "$LAB/data/source/mounts.json"
mkdir -p "$DATA/run/out" && echo result >"$DATA/run/out/file"
! control || sleep 1
take 2
control || each resume source
must snap >/dev/null
[ "$(seen 0)" = 2 ] || broken "the second snapshot wasn't adopted"
[ "$(job 0 -- cat "$W/at/run/out/file" 2>"$W/said")" = result ] || bug "a directory that never had a mount gives: $(last_said)"
held "the plain file reads"
