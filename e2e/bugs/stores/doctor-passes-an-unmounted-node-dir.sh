#!/bin/bash
# `doctor` names a disk that is out (STORE11, OPS10). Here `node.dir` is among the `dirs`, and its disk isn't mounted. The store
# refuses to start, but `doctor` calls that directory ok. The control unmounts the other disk.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
files "$DATA/d" 30 100000
disk "$W/var/s1" 2G && disk "$W/d2" 2G
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE"$'\n'"store_dirs = ['$W/var/s1', '$W/d2']"
init && deploy source c1 s1
must at c1 wait >/dev/null
must at c1 warm d >/dev/null
must settle c1
stop s1

control && absent=$W/d2 || absent=$W/var/s1
must umount "$absent"
at s1 doctor >"$W/said" 2>&1
grep -F "$absent" "$W/said" | grep -qv '^ok' || bug "doctor says: $(grep -m 1 -F "$absent" "$W/said" | tr -s ' ' | sed "s|$W||")"
held "doctor names the disk"
