#!/bin/bash
# If the newest hold is deleted, another is taken at once (SRC10). The site deletes a copy just after it was adopted, while the reader
# is held up for a few seconds by its disk, and publishes the next. In the control it deletes that copy once the reader has it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 2s
own_disk reader-0 100M
must within 30 all_have 1
on_exit "fsfreeze -u $LAB/data/reader-0"
must fsfreeze -f "$LAB/data/reader-0"
fill "$DATA/file" && publish 1002
adopted() { [[ $(holds) == *2 ]]; }
must within 30 adopted
control || rm -r "${COPIES:?}/1002"
sleep 8
must fsfreeze -u "$LAB/data/reader-0"
! control || { must within 30 all_have 2 && rm -r "${COPIES:?}/1002"; }
fill "$DATA/file" && publish 1003
within 45 head_is 3 || bug "no snapshot came in 45 s; status has the problems '$(problems)'"
held "the next copy was applied"
