#!/bin/bash
# A layer's size is set aside when its job starts, and the manual admits lost writes only where agent.dir is on btrfs or ZFS. Here it is on ext4.
# A routine trim of the worker's mounted file systems gives the layer's room back. Others then fill that disk, and the job's writes, far
# below its size, are lost. The control has no trim.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
chown $ADA:$ADA "$DATA"
site
own_disk worker-0 700M
agent=$LAB/data/worker-0
head -c 60M /dev/urandom >"$W/result"
background job "--writable=$HOME_DIR/kept" --writable-size 128MiB -- sh -c \
	"touch ~/ready; until [ -e '$W/go' ]; do sleep 0.2; done; cp '$W/result' '$W/at/result' && touch ~/written && until [ -e '$W/end' ]; do sleep 0.2; done" 2>"$W/said"
running=$!
must within 60 test -e "$HOME_DIR/ready"
layer=$(findmnt -rn -t ext4 -o TARGET | grep "^$agent/") || held "the machine's mount table has no layer to trim"
control || fstrim -v "$layer"
dd if=/dev/zero of="$agent/others" bs=1M status=none 2>/dev/null
sync -f "$agent"
touch "$W/go"
within 60 test -e "$HOME_DIR/written" || bug "the job couldn't write 60 of its 128 MiB: $(cat "$W/said")"
sleep 45 # The kernel writes the job's pages back.
rm "$agent/others"
# The job's pages leave memory, as they do in a long job.
find "$layer" -name result -exec dd if={} iflag=nocache count=0 status=none \;
touch "$W/end"
wait $running && status=0 || status=$?
if [ $status != 0 ]; then
	id=$(grep -oP 'layers save \K\w+' "$W/said") || broken "$(cat "$W/said")"
	ada layers save "$id" || bug "the job wrote 60 of its 128 MiB, and that can't be saved though the disk has room again"
fi
cmp -s "$W/result" "$HOME_DIR/kept/result" ||
	bug "the job wrote 60 of its 128 MiB, and the save succeeded; the kept copy has $(stat -c %s "$HOME_DIR/kept/result") bytes, of which $(tr -cd '\0' <"$HOME_DIR/kept/result" | wc -c) are zeros"
held "the result was kept whole"
