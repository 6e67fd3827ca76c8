#!/bin/bash
# A job makes a directory in its writable view, and runs another with the newest snapshot of a subtree there. `warm` of the outer view's top exits 0 with no word
# of the inner one, whose file stays cold. In the control the snapshot has that directory.
# Promise (WARM1, WARM5): "A path in a view means that view's snapshot".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/p"
! control || mkdir "$DATA/new"
head -c 1M /dev/urandom >"$DATA/p/input"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must on worker-0 pin old >/dev/null
head -c 2M /dev/urandom >"$DATA/p/input"
must snap >/dev/null
nested() {
	on worker-0 run --pin old --writable --at "$W/at" -- sh -c "mkdir -p '$W/at/new' && exec \"\$@\"" sh \
		"$FARSNAP" run --pin new --subtree p --read-timeout 3s --at "$W/at/new" -- "$@"
}
must nested test -e "$W/at/new/input"
said=$(nested "$FARSNAP" warm "$W/at" 2>&1) || held "warm failed: $said"
must lab kill source
nested cmp "$W/at/new/input" "$DATA/p/input" || bug "warm exited 0, and the job's file of 2 MiB is cold; it said: $said"
held "the file is hydrated"
