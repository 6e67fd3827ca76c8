#!/bin/bash
# A nested mount gives EIO, never an empty directory (LIMIT4, B1). As mount-between-adoptions-shows-an-empty-directory.sh, but the folder
# above the mount is renamed into place before the site's snapshot. The source runs all the time. In the control it is renamed before the mount.
[ "${OWN_MOUNTS:-}" = $$ ] || OWN_MOUNTS=$$ exec unshare -m --propagation private "$0" # Any other mount on the machine would refresh the path.
# This private namespace must keep no copies of other tests' mounts, whose ends would show here.
findmnt -rn -o TARGET | grep "^${TMPDIR:-/tmp}/" | sort -r | xargs -r umount -cil 2>/dev/null
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir -p "$DATA/.snapshots" "$DATA/staging/b" "$W/child"
echo line >"$W/child/file"
take() { echo "$1" >"$DATA/version" && must btrfs -q subvolume snapshot -r "$DATA" "$DATA/.snapshots/$1"; }
take 1
up --source "btrfs:$DATA" --follow "$DATA/.snapshots/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms

if control; then
	must mv "$DATA/staging" "$DATA/set" && must mount --bind "$W/child" "$DATA/set/b"
else
	must mount --bind "$W/child" "$DATA/staging/b" && sleep 5 && must mv "$DATA/staging" "$DATA/set"
fi
take 2
sleep 5
must umount "$DATA/set/b"
must snap >/dev/null
[ "$(seen 0)" = 2 ] || broken "the second snapshot wasn't adopted"
got=$(job 0 -- find "$W/at/set" -type f 2>"$W/said") || held "the job failed: $(last_said)"
[ -n "$got" ] || bug "the folder had a file at the snapshot. \`find\` saw none, and exited with 0. status has $(problems)"
held "the job saw the file"
