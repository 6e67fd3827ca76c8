#!/bin/bash
# One node's fault stops no other, and `status` names each problem with a remedy that works (OPS1, OPS10). A new machine is given
# a running catalog node's directory by mistake, or is a clone of it. `init` writes listen = ":7400", so it starts there as it is;
# here another loopback address stands for that machine. The two then take the vote from each other. The control doesn't start it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 5
describe "$DATA" && node c1 11 "$CATALOG" && node c2 12 "$CATALOG" && node c3 13 "$CATALOG" && node s1 21 "$STORE" && worker w1
init && deploy source c1 c2 c3 s1 w1
must at w1 wait >/dev/null
must settle s1
read -r copied other < <(at s1 status --json | jq -r '[.nodes[] | select(.state == "follower").name] | join(" ")')

must cp -a "$W/etc/$copied" "$W/etc/new"
must sed -i -E "/listen = /s/$NET\.1./$NET.99/; s|/var/$copied|/var/new|" "$W/etc/new/farsnap.toml"
at new doctor >"$W/said" 2>&1 || held "doctor fails: $(grep failure "$W/said")"
control || start new
sleep 10
lost=$(grep -c 'starts a new etcd member' "$W/log/$copied.log")
said=$(problems s1 | paste -sd' ')
stop "$other"
LIMIT=30 at w1 run --at "$W/at" -- true 2>/dev/null ||
	bug "doctor passed the copy, $copied lost its vote $lost times in 10 s, and no job starts while $other alone is down. Status had said: $said"
[ "$lost" = 0 ] || bug "doctor passed the copy, and $copied lost its vote $lost times in 10 s. Status said: $said"
held "the node keeps its vote, and jobs start with another one down"
