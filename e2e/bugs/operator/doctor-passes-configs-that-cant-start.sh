#!/bin/bash
# `farsnap doctor && systemctl enable --now` is the manual's check before a first start (OPS10, OPS11). Each of these slips in the
# description passes `init` and `doctor`, and the daemon then refuses to start. The control makes none of them.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
missed=
# slip MACHINE VERB AFTER LINE: adds the line to the description, after the one that begins so.
slip() {
	describe "$DATA" && node n1 11 "$BOTH" && worker w1
	control || must sed -i "/^$3/a $4" "$W/sites.toml"
	"$FARSNAP" init "$W/sites.toml" --dir "$W/deployment" --overwrite &>/dev/null || return 0
	copy "$1"
	at "$1" doctor --json 2>/dev/null | jq -e '[.findings[] | select(.level == "failure" and .check != "link")] == []' >/dev/null || return 0
	LIMIT=3 at "$1" "$2" &>"$W/said" </dev/null
	[ $? != 1 ] || missed+="[$(tail -n 1 "$W/said" | sed "s|$W/||g; s/;.*//")] "
}
slip source source subvolume "snapshots = '$DATA/snapshots'"
slip source source subvolume "snapshots = '$W/snapshots'"
slip source source subvolume "follow = '$FS/daily-[0-9'"
slip n1 node catalog "status = '$NET.11:7401'"
slip w1 agent peer_listen "socket = '$W/run/farsnap/agent.sock'"
[ -z "$missed" ] || bug "doctor had no failure, and the daemons said: $missed"
held "whatever doctor passes starts"
