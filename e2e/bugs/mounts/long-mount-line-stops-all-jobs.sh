#!/bin/bash
# One user mounts a view, and moves its parent directory to the bottom of a very deep one. That line of the kernel's mount table
# passes 64 KiB, the library refuses the whole table, and no user's `run` or `unmount` works on the worker. Breaks SEC9, MOUNT1, MOUNT5.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount --propagation slave "$0" "$@"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/daemons.bash"
up --source synthetic:1000 --catalogs 1 --stores 1 --workers 1 --rtt 1ms
for_users
for uid in 61001 61002; do
	must install -d -o $uid "$W/$uid" "$W/$uid/project" "$W/$uid/project/view"
	must as $uid "$W/program" mount "$W/$uid/project/view" >/dev/null
done
must as 61002 "$W/program" run --at "$W/at" -- true

# move down|up: between the user's home and 270 directories below it.
cat >"$W/move" <<'END'
import os, sys
home = os.open(sys.argv[1], os.O_RDONLY)
os.fchdir(home)
for _ in range(270):
    os.makedirs("d" * 250, exist_ok=True)
    os.chdir("d" * 250)
os.rename("project", "project", **{"src_dir_fd" if sys.argv[2] == "down" else "dst_dir_fd": home})
END
if ! control; then
	must as 61001 /usr/bin/python3 "$W/move" "$W/61001" down
	on_exit "python3 $W/move $W/61001 up"
fi

failed=
as 61002 "$W/program" run --at "$W/at" -- true 2>"$W/err" || failed+=" Another user's run: $(tail -1 "$W/err")."
job_starts 30 || failed+=" Root's run: $(tail -1 "$W/job.err")."
as 61002 "$W/program" unmount "$W/61002/project/view" 2>"$W/err" || failed+=" Another user's unmount: $(tail -1 "$W/err")."
[ -z "$failed" ] || bug "after one user's move:$failed Status: $(problems)"
held "the others' run and unmount work"
