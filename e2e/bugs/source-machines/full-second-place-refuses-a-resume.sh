#!/bin/bash
# `pause` and `resume` work (OPS14), and snapshots go on while the second place is full. The file system of a paused source's
# catalog_copy fills, and the operator resumes. In the control it has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 2s
must within 30 all_have 1
place=$(sed -n "s/^catalog_copy = '\(.*\)'/\1/p" "$LAB/source.toml")
lab kill source && lab kill reader-0
disk "$W/shared" 300M
must cp -a "$place" "$W/shared/farsnap"
reconfigure "s|^catalog_copy = .*|catalog_copy = '$W/shared/farsnap'|"
must within 30 all_have 1
sleep 5
must on source pause >/dev/null
control || { cat /dev/zero >"$W/shared/filler"; sync -f "$W/shared"; for i in {1..5000}; do fill "$W/shared/filler$i" 1K || break; done; } 2>/dev/null
said=$(on source resume 2>&1) || bug "resume was refused: ${said//$W\//}"
fill "$DATA/file" && publish 1002
within 45 head_is 2 || bug "no snapshot came: $(problems)"
held "replication went on"
