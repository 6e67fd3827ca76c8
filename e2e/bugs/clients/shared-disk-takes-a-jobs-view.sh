#!/bin/bash
# A job's --at lies on a shared file system, where another machine removes the directory and makes it again. One lookup in between has the
# kernel detach the view, and the next gives the directory its name back, so `run` sees no removal. The job goes on in an empty tree, and
# ends with status 0. Needs bindfs. Breaks B1, TREE1, TREE2, MOUNT2.
. "$(dirname "$0")/../lib.sh"
command -v bindfs >/dev/null || broken "install bindfs"
btrfs_source
touch "$DATA"/shard-{1..3}
up --source "btrfs:$DATA" --workers 1 --catalogs 1

# $W/server is what the other machine changes, and $W/home is this one's mount of it.
mkdir -p "$W/server/data" "$W/home"
background bindfs -f -o entry_timeout=0 "$W/server" "$W/home"
at=$W/home/data
within 20 test -d "$at" || broken "bindfs didn't start"

# The removal is noticed if `run` happens to look while the directory is away.
for _ in 1 2 3; do
	rm -f "$W/go" "$W/read"
	job="ls $at | wc -l; until [ -e $W/go ]; do sleep 0.1; done; ls $at >$W/names && wc -l <$W/names"
	background on worker-0 run --at "$at" -- sh -c "$job" >"$W/read" 2>"$W/said"
	reader=$!
	within 60 test -s "$W/read" || broken "the job didn't start: $(cat "$W/said")"
	control || python3 - "$W/server/data" "$at" <<'PY' || broken "remove the directory"
import os, sys
there, here = sys.argv[1:]
os.rmdir(there)
assert not os.path.exists(here)
os.mkdir(there)
assert os.path.exists(here)
PY
	sleep 2
	touch "$W/go"
	wait $reader || continue # A failure is a right answer too.
	got=$(xargs <"$W/read")
	[ "$got" = "3 3" ] || bug "the job listed its top twice, counted '$got' files, and ended with status 0"
done
held "each job kept its tree, or failed"
