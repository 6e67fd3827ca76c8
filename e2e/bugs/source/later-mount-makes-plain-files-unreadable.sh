#!/bin/bash
# A job reads each plain file of its snapshot (B1). Well after the site's snapshot, something is mounted over a directory for a moment. The
# snapshot has all its files, but they give EIO once it is adopted. In the control nothing is mounted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir "$DATA/.snapshots" "$DATA/a"
echo line >"$DATA/a/file"
take() { echo "$1" >"$DATA/version" && must btrfs -q subvolume snapshot -r "$DATA" "$DATA/.snapshots/$1"; }
take 1
up --source "btrfs:$DATA" --follow "$DATA/.snapshots/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms

take 2
sleep 12
control || { must mount -t tmpfs tmpfs "$DATA/a" && sleep 4 && must umount "$DATA/a"; }
must snap >/dev/null
[ "$(seen 0)" = 2 ] || broken "the second snapshot wasn't adopted"
[ "$(job 0 -- cat "$W/at/a/file" 2>"$W/said")" = line ] || bug "nothing was mounted at the snapshot or at its adoption, but: $(last_said). status has $(problems)"
held "the plain file reads"
