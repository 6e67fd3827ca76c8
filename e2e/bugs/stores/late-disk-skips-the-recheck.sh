#!/bin/bash
# After an upgrade, one recheck mends the wrong blocks that an earlier release stored, and `status` and `doctor` show it until then (UP7).
# At the upgrade a store gets `dirs`, and its data is moved into one of them, as stores.md says. During the recheck it restarts, and that
# disk is mounted 10 s late. Once nothing shows a recheck, jobs must read the snapshot's bytes. In the control it stays mounted.
#   FARSNAP_OLD=PATH   d25255d, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
STORES=(s1) DIRS=
layout() { describe_copies "$W/images" && node c1 11 "$CATALOG" && worker w1 && node s1 21 "$STORE"$'\n'"$DIRS"; }
site_with_a_wrong_block

FARSNAP=$TESTED DIRS="store_dirs = ['$W/d1', '$W/d2']" SOURCE_KEYS="read_rate = '1 MB/s'"
disk "$W/d1" 2G && disk "$W/d2" 2G
layout && init --overwrite
stop source && deploy source
stop c1 s1
must mv "$W/var/s1/store" "$W/d1/"
deploy c1 s1
stop w1 && deploy w1
must within 60 well c1
must test "$(states c1)" = rechecking

stop s1
control || must umount "$W/d1"
start s1
sleep 10
control || must mount -o loop "$W/d1.img" "$W/d1"
lift_cap && await_recheck c1

! at s1 doctor | grep -q recheck || broken "doctor says that a recheck is due"
stop w1 && start w1
got=$(settings)
[ "$got" = "rate = 2" ] || bug "status and doctor show no recheck. The snapshot has 'rate = 2', and a new job reads '$got'"
held "the wrong block was replaced"
