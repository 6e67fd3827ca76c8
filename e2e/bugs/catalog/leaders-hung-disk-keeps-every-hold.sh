#!/bin/bash
# The disk of the catalog node that leads hangs for a minute. It doesn't learn that it was deposed, and calls the source beside
# the new leader. The source takes them for two copies of the site, and releases nothing from then on.
# In the control a follower's disk hangs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
up --source "btrfs:$DATA" --stores 1 --workers 1
for node in catalog-0 catalog-1 catalog-2; do
	own_disk $node 400M
	must within 30 votes $node
done
hung=$(leader)
if control; then
	[ "$hung" = catalog-0 ] && hung=catalog-1 || hung=catalog-0
fi
on_exit "fsfreeze -u $LAB/data/$hung"
must fsfreeze -f "$LAB/data/$hung"
job_starts 20
sleep 60
echo "while it hangs: $(problems)"
must fsfreeze -u "$LAB/data/$hung"
must within 60 votes "$hung"
echo 2 >"$DATA/version" && must snap >/dev/null
within 60 released 1 || bug "a minute after the disk came back, nobody's snapshot is still held: $(problems)"
held "the snapshot was released"
