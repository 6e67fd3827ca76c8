#!/bin/bash
# Promise: a read of a file whose hold was broken fails, and doesn't wait.
# Trigger: a new site's first snapshot is late, so that its store seldom asks whether the site is whole. Both catalogs then go back at once.
# The control restores nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
each wipe source catalog-0 store-0 worker-0 worker-1
btrfs subvolume list -s "$FS" | while read -r line; do btrfs -q subvolume delete "$FS/${line##* path }"; done
must rm -rf "$FS"/.farsnap-*
each start catalog-0 store-0 worker-0 worker-1
sleep 8
each start source
must view old 0 --pin old
publish 2
must on worker-0 pin kept >/dev/null
must on source holds break 1 >/dev/null
if ! control; then
	back_up source catalog-0
	publish 3
	restore source catalog-0
	must find "$FS" "$LAB/data" -name '.farsnap-copy-*' -prune -exec rm -r {} +
	each start source catalog-0
fi
[ -n "$(LIMIT=90 shown 1)" ] || broken "no job starts: $(cat "$W/said")"

said=$(timeout -s KILL 60 cat "$W/old/version" 2>&1) && bug "the lost file reads as $said"
grep -q 'Input/output error' <<<"$said" || bug "the read of a lost file still waits after a minute"
held "the read failed"
