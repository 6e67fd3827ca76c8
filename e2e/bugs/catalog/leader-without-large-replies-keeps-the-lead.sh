#!/bin/bash
# The leading catalog node's way to the source passes small replies and stalls large ones, as with a wrong MTU. It keeps the lead,
# so no snapshot is applied, though the two other nodes are sound. Breaks CAT17. In the control a follower's way has the fault.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
up --source synthetic:20k --changes 5000 --stores 1 --workers 1
# Each node gets its own way to the link.
link=$(sed -n "s/^source = '\(.*\)'/\1/p" "$LAB/catalog-0.toml")
for i in 0 1 2; do
	front=${link%:*}:$((${link#*:} + 300 + i))
	shape catalog-$i 0 0
	background python3 "$(dirname "$0")/proxy.py" "$front" "$link" "$W/catalog-$i.shape"
	disown
	sed -i "s/^source = .*/source = '$front'/" "$LAB/catalog-$i.toml"
	restart catalog-$i
done
must snap >/dev/null
sick=$(leader)
if control; then
	[ "$sick" = catalog-0 ] && sick=catalog-1 || sick=catalog-0
fi
shape "$sick" 0 1
sleep 0.5

LIMIT=${WAIT:-55} snap >/dev/null 2>&1 ||
	bug "with the fault only at $sick, the head is still $(head_number) after ${WAIT:-55} s, and $(leader) leads: $(problems "$sick")"
held "a snapshot was applied with the fault at $sick, and $(leader) leads"
