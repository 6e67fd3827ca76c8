#!/bin/bash
# The layer of a job whose worker went down stays, for `farsnap layers save`. Here a worker loses its processes and its
# mounts, as at a reboot. In the control the job is killed while the worker stays up.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --mount bash "$0" # Others' new namespaces would keep the mounts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
background job "echo result >p/result; sync p/result p; echo \$PPID \$\$ >\$OUT/pids; $GATE" --pin trial 2>/dev/null
at_gate
read -r run shell <"$OUT/pids"
control || lab kill worker-0
kill -9 "$run" "$shell"
if ! control; then
	keeper=$(pgrep -f "^farsnap-keeper $LAB/data/worker-0/") || broken "the worker has no keeper"
	kill -9 "$keeper"
	must within 10 gone "$keeper"
	for target in $(mounts_here | grep "^$LAB/data/worker-0/"); do umount -l "$target"; done
	must flock -w 20 "$LAB"/data/worker-0/layers/*/image true # Its loop device has gone.
	must lab start worker-0
	id=$(ada farsnap layers --json | jq -er '.[0].id') || bug "the layer is gone"
	ada farsnap layers save "$id" || ada farsnap layers save "$id" --to "$OUT/other"
fi
within 5 grep -qs result "$KEPT/p/result" || bug "\`layers save\` didn't copy the result; with --to there is: $(cat "$OUT/other/p/result" 2>&1)"
held "DIR has the result"
