#!/bin/bash
# A node has `worker = true`, and is the only worker. `status` counts several, and still counts some once its agent has stopped. Breaks OPS4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
describe "$DATA"
if control; then node n1 11 "$BOTH" && worker w1; else node n1 11 "$BOTH"$'\nworker = true'; fi
init && copy source n1
if control; then
	copy w1
else
	must sed -i "s|/var/lib/farsnap/agent|$W/var/w1|; /:7410/d" "$W/etc/n1/farsnap.toml"
	must cp -a "$W/etc/n1" "$W/etc/w1"
fi
start source n1 w1
must at w1 wait >/dev/null
sleep 5
line=$(at w1 status | grep '^Workers' | tr -s ' ')
with=$(at n1 workers --json | jq length)
stop w1 && sleep 3
without=$(at n1 workers --json | jq length)
[ -n "$with" ] && [ -n "$without" ] || broken "workers failed"
[ "$with $without" = "1 0" ] || bug "with one agent, status has '$line', and workers lists $with. With no agent it lists $without"
held "only the agent counts"
