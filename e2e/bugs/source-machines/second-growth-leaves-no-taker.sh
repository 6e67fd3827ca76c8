#!/bin/bash
# The steps from one machine to several keep the first as the taker (TEAM2). Here the source has once gone back to one machine,
# as its own message says how. In the control it has never had another.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --interval 2s
mkdir "$W/shared"
address=$(sed -n "s/^source = '\(.*\)'/\1/p" "$LAB/store-0.toml")
reconfigure -e '/^catalog_copy/d' -e "/^\[source\]/a catalog_copy = '$W/shared'"
grow() { reconfigure "/^\[source\]/a advertise = '$address'"; }
control || {
	grow && must snap >/dev/null
	lab kill source && rm -r "$W"/shared/.farsnap-copy-*-machines
	reconfigure '/^advertise/d'
}
must snap >/dev/null
grow
fill "$DATA/file" && publish 1002
within 40 head_is 2 || bug "no snapshot comes: $(problems)"
held "the first machine stayed the taker"
