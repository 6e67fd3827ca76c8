#!/bin/bash
# An evacuation that doesn't fit blocks no other pin's, and with `kept_for` pins are evacuated in time (STORE24, DIR5, PIN1). A large pin's try fails, and
# `failLocked` rests its whole hold for four times as long as that took, up to an hour. A small job that starts on that head meanwhile, well within
# `kept_for`, is never tried. The site prunes on time. In the control there is no large pin.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
mkdir "$DATA"/{small,large}
fill "$DATA/small/file" && cp "$DATA/small/file" "$W/expected" && fill "$DATA/large/file" 60M
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --rate 20Mbit/s --store-capacity 100MB 2>/dev/null
reconfigure source -e "s/^kept_for.*/kept_for = '80s'/" -e "s/^interval.*/interval = '2s'/"
name=$(($(date +%s) - 35)) end=$((SECONDS + 47))
echo 2 >"$DATA/version" && copy "$name" && must snap >/dev/null
control || must view large 0 --pin large --subtree large
gave_up() { grep -q "can't evacuate snapshot" "$LAB/logs/catalog-0.log"; }
if control; then sleep 20; else must within 60 gave_up; fi
must view job 0 --pin job --subtree small
left=$((end - SECONDS))
sleep $((left > 15 ? left : 15))

fill "$DATA/small/file" && copy "$(date +%s)"
rm -r "${COPIES:?}"/{1,"$name"}
must snap >/dev/null
reads "$W/job/file" "$W/expected" || bug "nothing failed, and a job of 300 KB began $left s before the end of kept_for, but it got: $WHY"
held "the pin reads"
