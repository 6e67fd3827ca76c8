#!/bin/bash
# Three streams with look-ahead and a `warm` begin on a link of 200 kbit/s, which could carry 3 MB in two minutes. The stores' sessions time out,
# and no byte reaches a reader. The lab's link drops nothing, so a real one may differ. In the control it has 20 Mbit/s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source 1G
files "$DATA/large" 20 8000000
files "$DATA/small" 1 3000
rate=200kbit
! control || rate=20Mbit
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --rate $rate --rtt 200ms
must view job 0 --read-timeout 0s --look-ahead
for i in 0 1 2; do background dd if="$W/job/large/f$i" of="$W/got-$i" bs=64k status=none; done
background on worker-0 warm "$W/job/large" >/dev/null 2>&1
sleep 20
background dd if="$W/job/small/f0" of="$W/got-small" status=none
within 100 test -s "$W/got-small" || bug "a file of 3 KB hadn't come after 100 s, and the streams had $(cat "$W"/got-? | wc -c) bytes"
held "the small file came"
