#!/bin/bash
# After a handover, the old taker can neither publish nor release (TEAM5). The operator widens `follow`, one machine at a time and a
# reader first, with catalog_copy unchanged. `handover` there finds no taker and names `--first`, which the operator runs.
# Jobs must keep their holds. In the control the pattern stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/1*" --readers 1 --interval 2s
with_hold_commands "$COPIES/1001"
must within 30 all_have 1
lab kill reader-0
control || sed -i "s|^follow = .*|follow = '$COPIES/*'|" "$LAB/reader-0.toml"
lab start reader-0 || held "the reader refused the other pattern"
said=$(on reader-0 handover 2>&1) || { [[ $said == *--first* ]] && on reader-0 handover --first >/dev/null; } || held "the handover was refused"
sleep 5

fill "$DATA/file" && publish 1002
must within 30 head_is 2
must view job 0
for name in 1003 1004; do sleep 8 && fill "$DATA/file" && publish $name; done
sleep 8
listed=$(holds reader-0)
for name in 1001 1002 1003; do site_holds "$COPIES/$name" || rm -rf "${COPIES:?}/$name"; done
reads "$W/job/file" "$W/truth/1002/file" ||
	bug "the new taker listed the holds '$listed', but the old one had released the pinned copy ($(commands)), and its job got: $WHY"
held "the pinned copy stayed held"
