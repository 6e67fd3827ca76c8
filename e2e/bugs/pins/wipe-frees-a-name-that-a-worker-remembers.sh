#!/bin/bash
# A small site loses its catalog node's and its store's data, as when they share a disk. Its worker remembers two names: one
# that has ended, and one whose job began with the link cut and is between two steps. Both get a newer tree.
# Breaks TREE3 and PIN3. In the control the data is restored from a backup that lacks both names.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --rtt 2ms --workers 1 --catalogs 1 --stores 1
back_up catalog-0 store-0
must job 0 --pin ended -- true
must on worker-0 unpin ended >/dev/null
publish 2
must lab link cut
must job 0 --pin live -- true

if control; then restore catalog-0 store-0; else each wipe catalog-0 store-0; fi
must lab link heal
echo 3 >"$DATA/version"
must on source snapshot >/dev/null
each start catalog-0 store-0
must within 90 eval '[ "$(shown 0)" = 3 ]'
wrong=
for name in ended live; do
	if [ "$(shown 0 --pin $name)" = 3 ]; then wrong+=" $name"; else grep -q afresh "$W/said" || broken "$name: $(cat "$W/said")"; fi
done
[ -z "$wrong" ] || bug "on the worker that had shown their older trees, these names got snapshot 3:$wrong"
held "both names were refused"
