#!/bin/bash
# A job renames a directory in its writable view, and runs another with a view below it. `warm` of a glob that matches the new name fetches only the inner view,
# exits 0, and leaves the directory's own file cold. In the control nothing is renamed.
# Promise (WARM1, WARM6): a glob means "whatever matches".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
if control; then name=inputs; else name=staged; fi
mkdir -p "$DATA/$name/env" "$DATA/p"
head -c 1M /dev/urandom | tee "$W/copy" >"$DATA/$name/weights"
echo line >"$DATA/p/tool"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
nested() {
	on worker-0 run --pin outer --writable --read-timeout 3s --at "$W/at" -- sh -c "[ -d '$W/at/inputs' ] || mv '$W/at/staged' '$W/at/inputs' && exec \"\$@\"" sh \
		"$FARSNAP" run --pin inner --subtree p --at "$W/at/inputs/env" -- "$@"
}
must nested test -e "$W/at/inputs/weights"
said=$(nested "$FARSNAP" warm "$W/at/in*/*" 2>&1) || held "warm failed: $said"
must lab kill source
nested cmp "$W/at/inputs/weights" "$W/copy" || bug "warm exited 0, and the job's file of 1 MiB is cold; it said: ${said//$'\n'/ }"
held "the file is hydrated"
