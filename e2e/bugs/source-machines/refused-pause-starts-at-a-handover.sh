#!/bin/bash
# A `pause` that fails changes nothing (OPS14). It is refused while catalog_copy hangs, and snapshots go on once that answers.
# A later handover must not stop them. In the control nobody tries to pause.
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
on_exit "fsfreeze -u $W/shared"
must fsfreeze -f "$W/shared"
paused=
control || ! on source pause >/dev/null 2>&1 || paused=1
must fsfreeze -u "$W/shared"
[ -z "$paused" ] || must on source resume >/dev/null
fill "$DATA/file" && publish 1002
must within 45 head_is 2
must on reader-0 handover >/dev/null
fill "$DATA/file" && publish 1003
within 20 head_is 3 || bug "the new taker is paused: $(problems reader-0)"
held "replication went on"
