#!/bin/bash
# A job's --at is a symbolic link to another file system, and somebody then runs `farsnap mount` on the directory that holds the link.
# Only the way to the link's target is sheltered, so the job goes on, with no error, in another snapshot. Breaks B1, B2, TREE1, READ1.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$DATA/projects"
write() { echo "$1" >"$DATA/projects/index" && echo "$1" >"$DATA/projects/shard"; }
write one
up --source "btrfs:$DATA" --workers 1 --catalogs 1
must on worker-0 pin old >/dev/null
write two
must snap >/dev/null

# Mounts are shared, as on any machine that systemd has started.
for fs in home local; do
	mkdir "$W/$fs"
	must mount -t tmpfs tmpfs "$W/$fs"
	must mount --make-shared "$W/$fs"
done
top=$W/home/data
mkdir "$top" "$W/local/projects"
if control; then mkdir "$top/projects"; else ln -s "$W/local/projects" "$top/projects"; fi

job="cat \$FARSNAP_ROOT/index; until [ -e $W/go ]; do sleep 0.1; done; cat \$FARSNAP_ROOT/shard"
background on worker-0 run --subtree projects --at "$top/projects" -- sh -c "$job" >"$W/read" 2>"$W/said"
reader=$!
within 60 test -s "$W/read" || broken "the job didn't start: $(cat "$W/said")"
# A refusal is a right answer too.
on worker-0 mount --pin old "$top" >/dev/null
touch "$W/go"
wait $reader || held "the job failed: $(cat "$W/said")"
got=$(xargs <"$W/read")
[ "$got" = "two two" ] || bug "a job on snapshot 2 should have read 'two two', and read '$got'"
held "the job read both files from its own snapshot"
