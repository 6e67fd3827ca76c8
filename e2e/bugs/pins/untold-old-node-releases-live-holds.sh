#!/bin/bash
# As unheard-move-releases-live-holds.sh, but the agent is down too while the old machine runs, so nobody tells it of the move.
# Breaks PIN1 and HOLD1. In the control the agent only restarts, with the new node down.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
layout() { describe "$DATA" 'pin_lifetime = "10s"' && node n1 "$1" "$BOTH" "$2" && worker w1 && init --overwrite; }
layout 11 old && deploy source n1 w1
must at w1 wait >/dev/null
must mount_at job w1 --pin job
echo 2 >"$DATA/version" && must snapshot

stop source n1 w1
must cp -a "$W/etc/n1" "$W/etc/old"
must cp -a "$W/var/old" "$W/var/new"
layout 12 new && deploy n1 w1
sleep 15
stop n1 w1
control && start w1
start old source
sleep 50
stop old
start n1
control || start w1
at w1 pins --json | jq -e 'any(.name == "job")' >/dev/null || bug "the pin has ended"
read=$(timeout -s KILL 25 cat "$W/job/version" 2>&1)
[ "$read" = 1 ] || bug "a live pin's file gave: ${read:-no answer in 25 s}"
held "the job read its file"
