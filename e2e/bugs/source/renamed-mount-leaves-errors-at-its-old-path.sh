#!/bin/bash
# A job reads each plain file of its snapshot (B1). A folder with a nested mount is renamed, and a plain one takes its name. In each later
# snapshot of the site, the plain directory at the mount's old path gives EIO. In the control the new folder has another name.
[ "${OWN_MOUNTS:-}" = $$ ] || OWN_MOUNTS=$$ exec unshare -m --propagation private "$0" # Any other mount on the machine would refresh them.
# This private namespace must keep no copies of other tests' mounts, whose ends would show here.
findmnt -rn -o TARGET | grep "^${TMPDIR:-/tmp}/" | sort -r | xargs -r umount -cil 2>/dev/null
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir -p "$DATA/.snapshots" "$DATA/run/out"
must mount -t tmpfs tmpfs "$DATA/run/out"
take() { echo "$1" >"$DATA/version" && must btrfs -q subvolume snapshot -r "$DATA" "$DATA/.snapshots/$1"; }
take 1
up --source "btrfs:$DATA" --follow "$DATA/.snapshots/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
sleep 3

must mv "$DATA/run" "$DATA/run.old"
new=run
! control || new=run.new
mkdir -p "$DATA/$new/out" && echo result >"$DATA/$new/out/file"
for n in 2 3 4; do sleep 1 && take $n && must snap >/dev/null; done
[ "$(seen 0)" = 4 ] || broken "the last snapshot wasn't adopted"
[ "$(job 0 -- cat "$W/at/$new/out/file" 2>"$W/said")" = result ] ||
	bug "three snapshots later, a directory that never had a mount gives: $(last_said). status has $(problems)"
held "the plain file reads"
