#!/bin/bash
# With the taker down, jobs read held snapshots (TEAM4). The snapshot is a mount of its own, which is walked after each start.
# The taker is down, and the reader restarts. In the control the reader restarts before the taker goes down.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
DATA=$W/data SNAPS=$W/snaps
mkdir -p "$DATA" "$SNAPS/2026-03-02_1405"
fill "$DATA/file"
must truncate -s 20M "$W/snapshot.img"
must mkfs.ext4 -q -d "$DATA" "$W/snapshot.img"
must mount -o loop,ro "$W/snapshot.img" "$SNAPS/2026-03-02_1405"
small_up --source "directory:$SNAPS/*" --readers 1
must within 30 all_have 1
must view job 0

control || lab kill source
lab kill reader-0 && must lab start reader-0
! control || { sleep 10 && lab kill source; }
reads "$W/job/file" "$DATA/file" 60 || bug "the job got: $WHY; the reader says: $(problems reader-0)"
held "the reader served the file"
