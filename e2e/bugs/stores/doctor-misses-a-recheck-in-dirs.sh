#!/bin/bash
# After an upgrade, `doctor` says whether a store's recheck is still due (UP1, UP7). At the upgrade the store gets `dirs`, and its
# data is moved into one of them, as stores.md says. The source is down, so the recheck can't end. The control moves nothing.
#   FARSNAP_OLD=PATH   c593eaaa, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
use_release c593eaaa
btrfs_source
files "$DATA/d" 10
layout() { describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE"$'\n'"${1:-}" && worker w1; }
layout && init && deploy source c1 s1 w1
must at w1 wait >/dev/null
must settle c1
must at w1 warm d >/dev/null

FARSNAP=$TESTED
stop source c1 s1
if ! control; then
	mkdir "$W/d1" "$W/d2" && must mv "$W/var/s1/store" "$W/d1/"
	layout "store_dirs = ['$W/d1', '$W/d2']" && init --overwrite
fi
deploy c1 s1
rechecking() { [ "$(states c1)" = rechecking ]; }
must within 60 rechecking
at s1 doctor 2>&1 | grep -q recheck || bug "status shows the store as rechecking, and its doctor names no recheck"
held "doctor says that the recheck is due"
