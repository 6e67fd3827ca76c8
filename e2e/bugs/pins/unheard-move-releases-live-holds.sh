#!/bin/bash
# While the source is down, a site's only node, which has both roles, is moved to another machine with a copy of node.dir.
# The old machine boots, and lets the pins lapse. The source returns while the new one is down, and releases a running job's snapshot.
# Breaks PIN1 and HOLD1. In the control the source has heard the new one, though never beside the old.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
layout() { describe "$DATA" 'pin_lifetime = "10s"' && node n1 "$1" "$BOTH" "$2" && worker w1 && init --overwrite; }
layout 11 old && deploy source n1 w1
must at w1 wait >/dev/null
must mount_at job w1 --pin job
echo 2 >"$DATA/version" && must snapshot

control || stop source
stop n1 w1
must cp -a "$W/etc/n1" "$W/etc/old"
must cp -a "$W/var/old" "$W/var/new"
layout 12 new && deploy n1 w1
sleep 15
control && stop source
stop n1
start old source
sleep 50
stop old
start n1
at w1 pins --json | jq -e 'any(.name == "job")' >/dev/null || bug "the pin has ended"
read=$(timeout -s KILL 25 cat "$W/job/version" 2>&1)
[ "$read" = 1 ] || bug "a live pin's file gave: ${read:-no answer in 25 s}"
held "the job read its file"
