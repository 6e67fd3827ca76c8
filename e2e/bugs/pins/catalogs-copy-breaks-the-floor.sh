#!/bin/bash
# The source has a free_floor, and less room above it than its catalog takes. A pin is evacuated, so the source copies its catalog
# beside the holds, which takes it below the floor. It keeps the copy, and breaks the hold of another job, which gets EIO.
# Breaks HOLD9 ("no job notices") and READ2. In the control there is room for the copy above the floor.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 2G
mkdir "$DATA/in" "$DATA/many" "$DATA/other"
# Attributes give a small tree a catalog of 48 MB.
must python3 - "$DATA/many" <<'END'
import os, sys
for _ in range(20000):
    path = sys.argv[1] + "/" + os.urandom(100).hex()
    open(path, "w").close()
    os.setxattr(path, "user.a", os.urandom(2000))
END
fill() { head -c "$2" /dev/urandom >"$DATA/$1/file"; }
fill in 8M && fill other 100K && cp "$DATA/other/file" "$W/expected"
up --source "btrfs:$DATA" --hold-budget 5MB --catalogs 1 --rtt 2ms
sync -f "$FS"
if control; then room=150; else room=35; fi
floor=$(($(df -B1 --output=avail "$FS" | tail -n 1) - room * 1000000))
each kill source
sed -i "/^\[source\]/a free_floor = '$floor B'" "$LAB/source.toml"
each start source
publish 1

must view evacuated 0 --pin evacuated --subtree in
fill in 8M && publish 2
must within 90 is worker-0 'all(.hold > .snapshot.number)' pins
must view job 0 --pin job --subtree other
fill other 100K && publish 3
within 40 grep -q "broke a hold" "$LAB/logs/source.log"
said=$(timeout -s KILL 60 cmp "$W/job/file" "$W/expected" 2>&1) ||
	bug "the copy takes $(du -chs "$FS"/.farsnap-data/.farsnap-catalog* | tail -n 1 | cut -f1), and a job's read gave: ${said##*: }"
held "the job reads"
