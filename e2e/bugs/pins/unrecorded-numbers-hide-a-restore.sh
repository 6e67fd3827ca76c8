#!/bin/bash
# Directory driver. The second place fails through two snapshots, so it lacks their numbers. source.dir and the catalog node are then restored,
# and the only store is wiped. A new job gets an older tree than was shown. Breaks B2. In the control the place doesn't fail.
#   LOST=place   it works, and is lost at the restore
#   LOST=both    source.dir is lost with it
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
change() { echo "$1" >"$DATA/version" && publish $((1000 + $1)); }
change 1
disk "$W/kept" 30M
up --source "directory:$COPIES/*" --catalogs 1 --stores 1 --rtt 2ms
set_catalog_copy
with_hold_commands
must snap >/dev/null
back_up source catalog-0

control || [ -n "${LOST:-}" ] || must chattr +i "$W"/kept/.farsnap-copy-*
change 2 && must snap >/dev/null
change 3 && must snap >/dev/null

each pause worker-0 worker-1
each wipe store-0 worker-1
restore source catalog-0
must chattr -i "$W"/kept/.farsnap-copy-*
control || [ -z "${LOST:-}" ] || must rm -r "${W:?}"/kept/.farsnap-copy-*
[ "${LOST:-}" != both ] || each wipe source
sed -i '1a sleep 12' "$W/mark" # It stands for the walk of a large tree.
each start source catalog-0 store-0 worker-1
got=$(LIMIT=90 job 1 -- sh -c 'ls -l --time-style=full-iso "$0" >&2; cat "$0"' "$W/at/version" 2>"$W/said")
grep -q '^-r' "$W/said" || broken "no job starts: $(cat "$W/said")"
[ "$got" = 3 ] || bug "a new job got version '$got', after 3 had been shown"
held "a new job got version 3"
