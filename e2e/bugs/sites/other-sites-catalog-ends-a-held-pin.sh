#!/bin/bash
# source.dir and one site's catalog node are lost together. The source recovers its catalog from a second site, which lacks the
# snapshot of the first site's pin. That is still held, but it is older than the recovered head, so it isn't listed again and the
# pin ends. Breaks PIN1. In the control there is no second site.
#   EVACUATED=1   the pin has been evacuated; the copy beside the holds has its tree, and isn't used
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
mkdir "$DATA/in"
fill() { head -c 8M /dev/urandom >"$DATA/in/file"; }
fill && cp "$DATA/in/file" "$W/expected"
if [ -n "${EVACUATED:-}" ]; then budget=1MB; else budget=2GB; fi
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms --hold-budget $budget
must view job 0 --pin job
fill && publish 2
[ -z "${EVACUATED:-}" ] || must within 90 is source 'all(.number != 1)' holds
if ! control; then
	second_site b # It starts late only so that it needn't first reclaim snapshot 1.
	must within 60 head_is 2 worker-b
fi

each wipe source catalog-0
each start source catalog-0
[ -n "$(LIMIT=90 shown 1)" ] || broken "no job starts"
said=$(timeout -s KILL 60 cmp "$W/job/in/file" "$W/expected" 2>&1) || bug "nobody ended the pin, and its read gave: ${said##*: }"
held "the pin reads"
