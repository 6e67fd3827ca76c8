#!/bin/bash
# No client sees an older snapshot after a newer one, and no number is given twice (B2, SRC1). The second place fails through two snapshots. source.dir and the
# catalog node are then restored, and the store is wiped. A number then names a second tree. In the control the place doesn't fail.
#   BY=loss    the place works, and is lost at the restore
#   PRUNED=1   the site has also lost its newer copies, so that a job gets the older tree
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
change() { echo "$1" >"$DATA/version" && copy "$1"; }
change 1
disk "$W/kept" 30M
up --source "directory:$COPIES/*" --catalogs 1 --stores 1 --rtt 2ms
reconfigure source "/^\[source\]/a catalog_copy = '$W/kept'"
must snap >/dev/null
back_up source catalog-0

control || [ "${BY:-}" = loss ] || must within 10 mount -o remount,ro "$W/kept"
change 2 && must snap >/dev/null
must view old 0
change 3 && must snap >/dev/null
pair() { LIMIT=60 job "$1" -- sh -c 'echo "$FARSNAP_SNAPSHOT $(cat "$0")"' "$W/at/version" 2>"$W/said"; }
[ "$(pair 0)" = "3 3" ] || broken "the first job"

each pause worker-0 worker-1
each wipe store-0 worker-1
restore source catalog-0
must mount -o remount,rw "$W/kept"
control || [ "${BY:-}" != loss ] || must rm -r "$W"/kept/.farsnap-copy-*
[ -z "${PRUNED:-}" ] || rm -r "$COPIES/2" "$COPIES/3"
each start source catalog-0 store-0 worker-1
read -r number tree <<<"$(pair 1)"
each resume worker-0
old=$(timeout -s KILL 40 cat "$W/old/version" 2>&1) old=${old//$W\//}
[[ $old != [13] ]] || bug "an open view of version 2 now reads $old"
[ "${tree:-3}" = 3 ] || bug "a job saw version 3, and the next saw version $tree"
[ "${number:-3}" -ge 3 ] || bug "snapshot $number was version $number, and is now version 3. The open view of it gave: ${old:-no answer in 40 s}"
held "a new job got ${number:-no} snapshot, and the open view gave: ${old:-no answer}"
