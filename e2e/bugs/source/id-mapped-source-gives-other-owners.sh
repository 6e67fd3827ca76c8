#!/bin/bash
# The source's btrfs is mounted with an id mapping, as for a disk from a machine with other user numbers. Views show the numbers on
# the disk, so a stranger reads a file of mode 600 and its owner can't. `doctor` and `status` say nothing. Breaks SEC5.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
OWNER=4320 STRANGER=1000
btrfs_source
mkdir "$W/tank"
if control; then
	must mount --bind "$FS" "$W/tank"
else
	# The same as the option X-mount.idmap='b:0:0:1 b:1000:4320:1', which needs util-linux 2.39.
	must python3 - "$FS" "$W/tank" "$STRANGER $OWNER 1" <<-'END'
		import ctypes, os, struct, subprocess, sys
		OPEN_TREE, MOVE_MOUNT, MOUNT_SETATTR, AT_FDCWD = 428, 429, 442, -100
		call = ctypes.CDLL(None).syscall
		with subprocess.Popen(["unshare", "--user", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
		    holder.stdout.readline()
		    for name in "uid_map", "gid_map":
		        with open(f"/proc/{holder.pid}/{name}", "w") as ids:
		            ids.write(f"0 0 1\n{sys.argv[3]}\n")
		    idmap = struct.pack("QQQQ", 0x100000, 0, 0, os.open(f"/proc/{holder.pid}/ns/user", os.O_RDONLY))
		tree = call(OPEN_TREE, AT_FDCWD, sys.argv[1].encode(), 1)
		sys.exit(call(MOUNT_SETATTR, tree, b"", 0x1000, idmap, 32) or call(MOVE_MOUNT, tree, b"", AT_FDCWD, sys.argv[2].encode(), 4))
	END
fi
DATA=$W/tank/data
echo secret >"$DATA/notes" && must chown $OWNER:$OWNER "$DATA/notes" && chmod 600 "$DATA/notes"
reads() { timeout 20 setpriv --reuid "$1" --regid "$1" --clear-groups cat "$2/notes" >/dev/null 2>&1; }
must reads $OWNER "$DATA"
! reads $STRANGER "$DATA" || broken "the stranger reads it at the source"

describe "$DATA" && node n1 11 "$BOTH" && worker w1
init && copy source
at source doctor >"$W/doctor" || held "doctor refuses it: $(grep ^failure "$W/doctor")"
deploy source n1 w1
if ! LIMIT=30 at w1 wait >/dev/null; then
	grep -qiE 'id-?map' "$W/log/source.log" || broken "no snapshot arrives"
	held "the source refuses the mount"
fi
must mount_at job w1
! reads $STRANGER "$W/job" || bug "uid $STRANGER reads a file that is $(stat -c '%u, mode %a' "$DATA/notes") at the source, and $(stat -c '%u, mode %a' "$W/job/notes") in the view. Status: [$(problems n1)]"
reads $OWNER "$W/job" || bug "the owner can't read their file"
held "only the owner reads it"
