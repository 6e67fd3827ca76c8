#!/bin/bash
# An evacuation that doesn't fit gives its room back (STORE24). A large pin doesn't fit, and the site has pruned its snapshot. The only catalog node restarts during
# a try, which a pause of a store draws out. What that try had kept stays until the pin ends. In the control the node isn't restarted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
mkdir "$DATA/large"
head -c 100M /dev/urandom | split -b 64K -a 4 - "$DATA/large/"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity 100MiB 2>/dev/null # A user has 30 MiB of each.
must on worker-0 pin large --subtree large >/dev/null
rm -r "${DATA:?}/large" && next 2
expire
end=$((SECONDS + 20))
failures() { grep -c "can't evacuate snapshot 1.*share" "$LAB/logs/catalog-0.log"; }
must within 90 eval '[ "$(failures)" -gt 0 ]'
sleep $((end > SECONDS ? end - SECONDS : 0))
rm -r "${COPIES:?}/1"
must within 60 released 1
labels() { find "$LAB/data/store-0" -name '*.keep' | sort; }
# caught: a try has kept something, and waits for the paused store.
caught() {
	within 60 eval '[ -z "$(labels)" ]' && must lab pause store-1 && within 120 eval '[ -n "$(labels)" ]' || return
	control || must lab kill catalog-0
	partial=$(labels | head -n 1)
	must lab resume store-1
	control || must lab start catalog-0
	[ -n "$partial" ]
}
must within 200 caught
if control; then
	within 120 test ! -e "$partial" || bug "the try's labels stay without a restart"
else
	must within 120 eval 'problems worker-0 | grep -q "evacuate snapshot 1.*share"'
	within 15 test ! -e "$partial" || bug "the next try didn't fit either, and the stores still keep part of the pin"
fi
held "the failed try has given its room back"
