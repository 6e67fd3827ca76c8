#!/bin/bash
# "Closing a directory above the top keeps new views out of every pin" (docs/internals/promises.md). The directory is closed, that snapshot is applied, and a
# user's old pin refuses them. The catalog node is then restored from a backup while the link is down. The stores give back the head
# and the pins, but not the head's guards, so the user gets new views again. In the control the node is only restarted.
# Cause: `~ways` (control/head.go) isn't in the witnesses' copy, and replica/ways.go sets it only once the node has the head's tree.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 500M
echo secret >"$DATA/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
must user 1001 pin old --share >/dev/null
must on worker-0 warm / >/dev/null
back_up catalog-0

chmod 700 "$FS"
version 2
gets() { user 1002 run --at "$W/at" --pin @1001/old -- cat "$W/at/file" >"$W/said" 2>&1; grep -q "$1" "$W/said"; }
within 40 gets "permission denied" || broken "the old pin isn't closed: $(last_said)"

must lab link cut >/dev/null
if control; then each kill catalog-0; else restore catalog-0; fi
each start catalog-0
! within 25 gets '^secret' || bug "uid 1002, who was refused before the restore, gets a new view and reads the closed tree"
held "the user is still kept out: $(last_said)"
