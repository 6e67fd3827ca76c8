#!/bin/bash
# After an upgrade, one recheck mends the wrong blocks that an earlier release stored (UP7, B3), and a store goes on without a failed
# disk (STORE11). Here a store's second disk, which is empty, fails for good during the recheck. The wrong block is on the sound one,
# and the source answers. In the control no disk fails.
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
control || must umount "$W/d2"
start s1
lift_cap
mended() { sleep 2 && stop w1 && start w1 && got=$(settings) && [ "$got" = "rate = 2" ]; }
within 35 mended || bug "after 35 s with the source answering, the snapshot has 'rate = 2', and a new job reads '$got' from the sound disk"
held "the wrong block was replaced"
