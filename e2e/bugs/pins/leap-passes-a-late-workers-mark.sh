#!/bin/bash
# No client sees an older snapshot after a newer one (B2). As source/unrecorded-number-names-a-second-tree, but the site has deleted its newest copy, and the worker
# that saw it is back before any job starts. Its next job must wait for a new copy, as it wouldn't if numbers leapt after a restore. In the control no copy is deleted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
change() { echo "$1" >"$DATA/version" && copy "$1"; }
change 1
disk "$W/kept" 30M
up --source "directory:$COPIES/*" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
reconfigure source "/^\[source\]/a catalog_copy = '$W/kept'"
must snap >/dev/null
back_up source catalog-0

must within 10 mount -o remount,ro "$W/kept"
change 2 && must snap >/dev/null
change 3 && must snap >/dev/null
[ "$(seen 0)" = 3 ] || broken "the first job"

each kill worker-0
each wipe store-0
restore source catalog-0
must mount -o remount,rw "$W/kept"
control || must rm -r "${COPIES:?}/3"
each start source catalog-0 store-0
restored() { [[ $(problems catalog-0) == *"pin --afresh"* ]]; }
must within 60 restored
sleep 5
each start worker-0
got=$(LIMIT=20 seen 0)
[ "${got:-3}" = 3 ] || bug "a worker's job saw version 3, and its next saw version $got"
change 4 && must on source snapshot >/dev/null
[ "$(LIMIT=60 seen 0)" = 4 ] || bug "no job starts on a new copy: $(problems catalog-0)"
held "the job got ${got:-no} version, and the next the new copy"
