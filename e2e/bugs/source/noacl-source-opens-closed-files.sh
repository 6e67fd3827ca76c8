#!/bin/bash
# A file has an ACL, and its btrfs is later mounted with `noacl`. The owner closes the file to others with chmod, which then leaves the
# ACL on the disk as it was. Views enforce that old ACL, so every user reads the file. Breaks SEC5.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
echo secret >"$DATA/notes" && chown 4320:4320 "$DATA/notes" && chmod 644 "$DATA/notes" && must setfacl -m u:4322:r "$DATA/notes"
must umount "$FS"
if control; then must mount -o loop "$FS.img" "$FS"; else must mount -o loop,noacl "$FS.img" "$FS"; fi
chmod o-r "$DATA/notes"
reads() { timeout 20 setpriv --reuid "$1" --regid "$1" --clear-groups cat "$2/notes" >/dev/null 2>&1; }
! reads 4321 "$DATA" || broken "the stranger reads it at the source"

describe "$DATA" && node n1 11 "$BOTH" && worker w1
init && copy source
at source doctor >"$W/doctor" || held "doctor refuses it: $(grep ^failure "$W/doctor")"
deploy source n1 w1
if ! LIMIT=30 at w1 wait >/dev/null; then
	grep -q noacl "$W/log/source.log" || broken "no snapshot arrives"
	held "the source refuses the mount"
fi
must mount_at job w1
must reads 4320 "$W/job"
! reads 4321 "$W/job" || bug "a stranger reads another's file of mode $(stat -c %a "$W/job/notes"), which the source refuses them. Status: [$(problems n1)]"
held "the stranger is refused, as at the source"
