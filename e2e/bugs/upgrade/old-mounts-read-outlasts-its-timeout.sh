#!/bin/bash
# A view with --read-timeout lives through the upgrade from d25255d. With the source down, a read that starts in a hydrated block
# and ends in a cold one waits for as long as the outage. The control mounts after the upgrade. Breaks MOUNT7.
#   FARSNAP_OLD=PATH   d25255d, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
btrfs_source
head -c 8M /dev/urandom >"$DATA/shard"
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && worker w1
# shellcheck disable=SC2119 # It needs no flags.
init && deploy source c1 s1 w1
must at w1 wait >/dev/null
control || must mount_at job w1 --read-timeout 2s

use_new
stop source c1 s1 w1 && start source c1 s1 w1
! control || must mount_at job w1 --read-timeout 2s
must within 60 dd if="$W/job/shard" of=/dev/null bs=4k skip=5 count=1 status=none
stop source
timeout -s KILL 20 dd if="$W/job/shard" of="$W/part" bs=4M count=1 status=none
case $? in
1 | 135) held "the read failed, or its reader got SIGBUS" ;;
137) bug "with a timeout of 2 s, the read still waited after 20 s" ;;
*) bug "dd copied $(stat -c %s "$W/part") bytes, and didn't fail" ;;
esac
