#!/bin/bash
# Another job's failed read doesn't count (READ7). One job's SquashFS image is partly lost with a broken hold. The user's other job has a smaller image from elsewhere, attached
# with a size limit, as Apptainer attaches a SIF. It lies in another worker's mount, which is paused, as a slow file server is. That job is killed too.
# In the control its device has no size limit.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
btrfs_source 300M
mkdir "$W/files" "$W/image"
head -c 32M /dev/urandom >"$W/files/weights"
head -c 8M /dev/urandom >"$DATA/other.sif"
echo 42 >"$DATA/input"
must mksquashfs "$W/files" "$DATA/env.sqsh" -quiet -no-progress -processors 1
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 2 --rtt 5ms
must view server 1
cat >"$W/attach.sh" <<SH
device=\$(losetup -r --show $(control || echo --sizelimit 6M) -f server/other.sif) || exit 9
exec 3<"\$device"
losetup -d "\$device"
{ until [ -e paused ]; do sleep 0.1; done; dd if="\$device" of=/dev/null iflag=direct bs=4k skip=1000 count=1 2>/dev/null; } &
echo "/sys/class/block/\${device#/dev/}/inflight" >inflight
SH
waits() { grep -q '[1-9]' "$(cat "$W/inflight")"; }
lose_the_image() {
	rm "$DATA/env.sqsh"
	must snap >/dev/null
	must on source holds break 1 >/dev/null
	must lab pause worker-1
	touch "$W/paused"
	must within 20 waits
	touch "$W/go"
	within 30 grep -q failed "$W/first.said"
	must lab resume worker-1
}
judge_the_second_job image/weights "mount -t squashfs -o ro,loop at/env.sqsh image" "sh attach.sh"
