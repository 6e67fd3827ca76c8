#!/bin/bash
# A leading catalog node that can't reach the others gives way within about 20 s, and snapshots go on.
# Here the leader's port on the site's network drops only full jumbo frames, as with an MTU that is a little too small. The link is sound.
# It gets each snapshot, can't pass it on, and keeps the lead. In the control that port drops every packet.
. "$(dirname "$0")/../helpers/firewall.bash"
. "$(dirname "$0")/../lib.sh"
up --source synthetic:20k --changes 5000 --stores 1 --workers 1
for i in 0 1 2; do in_group catalog-$i 700$i; done
must snap >/dev/null
must within 60 all_serve
leader() { report store-0 '*[n["name"] for n in s["nodes"] if n["state"] == "leader"]'; }
sick=$(leader)
[ -n "$sick" ] || broken "no node leads"

rule="meta length gt 8900 drop"
! control || rule=drop
spoil "meta skgid 700${sick#*-} tcp dport != $(port_in "$sick" source)" "$rule"
sleep 3

began=$SECONDS
LIMIT=${WAIT:-120} snap >/dev/null 2>&1 ||
	bug "with the fault only at $sick, no snapshot was applied in $((SECONDS - began)) s; $(leader) leads, and status has $(problems store-0)"
held "a snapshot was applied after $((SECONDS - began)) s, with the fault at $sick"
