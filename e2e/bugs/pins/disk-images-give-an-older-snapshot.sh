#!/bin/bash
# No client sees an older snapshot after a newer one (B2, CHECK3). Images of the catalog node's and the store's disks are put back, with the link cut.
# The worker that saw the newer snapshot is off, and the other was off until now. Its job gets the older tree. The control only restarts the nodes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
NODES="catalog-0 store-0"
for who in $NODES; do own_disk "$who" 1500M && must on worker-0 pin "after-$who" >/dev/null; done
must on worker-0 warm / >/dev/null
each kill worker-1 $NODES
copy_disks img image $NODES
each start $NODES
version 2
[ "$(seen 0 --pin train)" = 2 ] || broken "the first job"

each kill worker-0 $NODES
must lab link cut >/dev/null
control || copy_disks image img $NODES
each start $NODES worker-1
new=$(seen 1) named=$(seen 1 --pin train)
[ "${new:-2} ${named:-2}" = "2 2" ] || bug "a job named train saw version 2. Then a new job saw '$new', and train's next step '$named'"
! control || [ -n "$new" ] || broken "no job starts"
held "no job got an older tree"
