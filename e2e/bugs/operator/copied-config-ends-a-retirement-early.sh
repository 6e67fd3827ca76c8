#!/bin/bash
# `retire` returns when a store can be switched off, and a second store under one name is left out (OPS12, docs/internals/promises.md). A new
# machine was given a running store's directory by mistake. `init` writes listen = ":7400", so it starts there as it is; here another
# loopback address stands for that machine. When the store is retired, the empty copy reports that all is handed over.
# The store is paused for a moment, as if it had terabytes to hand over. The control doesn't start the copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 60 1000000
describe "$DATA" 'copies = 1' && node c1 11 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && node s3 23 "$STORE" && worker w1
init && deploy source c1 s1 s2 s3 w1
must at w1 wait >/dev/null
must at w1 warm d >/dev/null

must cp -a "$W/etc/s2" "$W/etc/new"
must sed -i "/listen = /s/$NET\.22/$NET.99/; s|/var/s2|/var/new|" "$W/etc/new/farsnap.toml"
at new doctor >"$W/said" 2>&1 || held "doctor fails: $(grep failure "$W/said")"
control || start new
sleep 5
settle c1 30 || { ! control && problems c1 | grep -q 'same name' && held "status says: $(problems c1)"; } || broken "status has: $(problems c1)"
must test "$(cold_bytes w1 d)" = 0

signal STOP s2
if LIMIT=8 at c1 retire s2 >/dev/null 2>&1; then
	SIGNAL=KILL stop s2
else
	signal CONT s2 && must at c1 retire s2 >/dev/null && stop s2
fi
stop source
cold=$(cold_bytes w1 d)
[ "$cold" = 0 ] || bug "status had no problem, and retire returned before the store had handed its data over: $cold hydrated bytes are gone"
held "all stays hydrated"
