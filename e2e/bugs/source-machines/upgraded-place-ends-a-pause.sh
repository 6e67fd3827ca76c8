#!/bin/bash
# restored-place-ends-a-pause.sh, at a site whose last `resume` was under cbeea918 (JOB14, OPS14). The backup is made after the upgrade.
# In the control it is made during the pause.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
place=$LAB/data/catalog-copy
back_up_place() { must lab pause source && must cp -a "$place" "$W/backup" && must lab resume source; }
copies_source
echo 1 >"$DATA/version" && publish 1001
FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive cbeea918 | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build cbeea918"
small_up --source "directory:$COPIES/*" --readers 1 --interval 1s
must within 30 all_have 1
must on source pause >/dev/null && must on source resume >/dev/null
FARSNAP=$TESTED
must lab kill all
must lab start all
must within 30 all_have 1
control || back_up_place
must on source pause >/dev/null
! control || back_up_place
must lab kill source
must rm -r "${place:?}" && must cp -a "$W/backup" "$place"
must lab start source
must within 30 all_have 1
echo 2 >"$DATA/version" && publish 1002
! within 15 head_is 2 || bug "nobody ran resume, but a copy was adopted that was published after the pause"
must on source resume >/dev/null
must within 30 head_is 2
held "the pause lasted"
