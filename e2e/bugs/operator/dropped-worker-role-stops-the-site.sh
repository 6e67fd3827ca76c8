#!/bin/bash
# A setting is changed, or a role dropped, while jobs run (OPS12), and the remedies in `status` work (OPS1). `worker = true` is taken
# off the nodes. `init` revokes the certificates in use, and puts that list in each directory. The operator copies and restarts
# in the order that it prints, so each machine that is done refuses those that aren't. The control changes pin_lifetime instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 5 300000
layout() { describe "$DATA" "${2:-}" && node n1 11 "$1" && node n2 12 "$1" && node n3 13 "$1" && worker w1; }
# The nodes' agents are never started, but their paths stay in the lab too.
hand_out() { for m; do copy "$m" && must sed -i "s|/var/lib/farsnap/agent|$W/var/$m-agent|" "$W/etc/$m/farsnap.toml"; done; }
layout "$BOTH"$'\nworker = true' && init && hand_out source n1 n2 n3 w1 && start source n1 n2 n3 w1
must at w1 wait >/dev/null
must settle w1
must mount_at job w1

if control; then layout "$BOTH"$'\nworker = true' 'pin_lifetime = "48h"'; else layout "$BOTH"; fi
changed=$("$FARSNAP" init "$W/sites.toml" --dir "$W/deployment" --overwrite --json | jq -r '.machines[] | select(.change == "changed").name')
must test -n "$changed"
n=0 stalled=
for m in $changed; do
	hand_out "$m" && stop "$m" && start "$m"
	within 20 well w1 || advice=$(problems w1 | grep -m1 -e --dead)
	n=$((n + 1)) && { timeout -s KILL 10 cat "$W/job/d/f$n"; } &>/dev/null || stalled+=" $m"
done
must settle w1
[ -z "$stalled${advice:-}" ] || bug "a running job's cold reads stopped after the restarts of$stalled. With all daemons up, status said: ${advice:-}"
held "jobs read on after each restart"
