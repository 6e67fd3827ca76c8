#!/bin/bash
# A nested mount gives EIO, never an empty directory (LIMIT4, B1). As mount-between-adoptions-shows-an-empty-directory.sh: the source
# sees the mount come and go around the site's snapshot. But it restarts before it adopts that. In the control it doesn't restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir "$DATA/.snapshots" "$DATA/b" "$W/child"
echo line >"$W/child/file"
take() { echo "$1" >"$DATA/version" && must btrfs -q subvolume snapshot -r "$DATA" "$DATA/.snapshots/$1"; }
take 1
up --source "btrfs:$DATA" --follow "$DATA/.snapshots/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms

must mount --bind "$W/child" "$DATA/b"
take 2
sleep 10
must umount "$DATA/b"
sleep 2
control || { each kill source && each start source; }
must snap >/dev/null
[ "$(seen 0)" = 2 ] || broken "the second snapshot wasn't adopted"
got=$(job 0 -- find "$W/at/b" -type f 2>"$W/said") || held "the job failed: $(last_said)"
[ -n "$got" ] || bug "the folder had a file at the snapshot. \`find\` saw none, and exited with 0. status has $(problems)"
held "the job saw the file"
