#!/bin/bash
# While a pin lives, the source keeps its contents (PIN1). A site with `kept_for` deletes the head once it has made the next copy, and the
# pin on it is too large for the stores to keep. Its changed file is lost. In the control the stores have room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" 60M && cp "$DATA/file" "$W/expected"
copy 1
control && capacity=1GB || capacity=40MB
must "$FARSNAP" lab up "$LAB" --interval 24h --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity $capacity >/dev/null
reconfigure source -e "s/^kept_for.*/kept_for = '40s'/" -e "s/^interval.*/interval = '2s'/"
echo 2 >"$DATA/version" && copy 2 && made=$SECONDS
must snap >/dev/null
view job 0 --pin job 2>"$W/said" || { ! control || broken mount; held "the pin was refused: $(last_said)"; }

next() { fill "$DATA/file" && copy 3; }
! control || next
sleep $((made + 45 - SECONDS))
control || next
rm -r "$COPIES/1" "$COPIES/2"
must snap >/dev/null
is worker-0 'any(.name == "job")' pins || broken "the pin has ended"
reads "$W/job/file" "$W/expected" || bug "the site kept its word and nothing failed, but a live pin's read gave: $WHY"
held "the pin reads"
