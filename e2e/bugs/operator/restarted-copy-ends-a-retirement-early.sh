#!/bin/bash
# `retire` returns when a store can be switched off (OPS12). A machine with a copy of a store's config exits while that store answers, but
# farsnap-node.service starts it again every 2 s. So it gets in as soon as the store is silent, as in a reboot, and reports that all is handed over.
# The control doesn't start the copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 60 1000000
describe "$DATA" 'copies = 1' && node c1 11 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && node s3 23 "$STORE" && worker w1
init && deploy source c1 s1 s2 s3 w1
must at w1 wait >/dev/null
must at w1 warm d >/dev/null
must settle c1
must cp -a "$W/etc/s2" "$W/etc/new"
must sed -i "/listen = /s/$NET\.22/$NET.99/; s|/var/s2|/var/new|" "$W/etc/new/farsnap.toml"
on_exit "touch $W/enough; sleep 1"
as_the_unit() { until [ -e "$W/enough" ]; do start new && within 300 gone "$(cat "$W/pid/new")" && sleep 2; done; }
control || background as_the_unit
sleep 5
must test "$(cold_bytes w1 d)" = 0

signal STOP s2
if LIMIT=15 at c1 retire s2 >/dev/null 2>&1; then
	SIGNAL=KILL stop s2
else
	signal CONT s2 && must at c1 retire s2 >/dev/null && stop s2
fi
stop source
cold=$(cold_bytes w1 d)
[ "$cold" = 0 ] || bug "retire returned before the store had handed its data over: $cold hydrated bytes are gone"
held "all stays hydrated"
