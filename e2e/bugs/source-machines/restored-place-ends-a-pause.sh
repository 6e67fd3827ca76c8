#!/bin/bash
# After `pause` the source adopts no snapshot until `resume` (JOB14, OPS14). Only source.catalog_copy is restored, from a backup made after an earlier `resume`.
# Every machine's source.dir has the pause, but the old record replaces it. In the control the backup is made during the pause.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
place=$LAB/data/catalog-copy
back_up_place() { must lab pause source && must cp -a "$place" "$W/backup" && must lab resume source; }
copies_source
echo 1 >"$DATA/version" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 1s
must within 30 all_have 1
must on source pause >/dev/null && must on source resume >/dev/null
control || back_up_place
must on source pause >/dev/null
! control || back_up_place
must lab kill source
must rm -r "${place:?}" && must cp -a "$W/backup" "$place"
must lab start source
must within 30 all_have 1
echo 2 >"$DATA/version" && publish 1002
! within 15 head_is 2 || bug "nobody ran resume, but a new job reads version $(on worker-0 run --at "$W/at" -- cat "$W/at/version"), which was published after the pause"
must on source resume >/dev/null
must within 30 head_is 2
held "the pause lasted"
