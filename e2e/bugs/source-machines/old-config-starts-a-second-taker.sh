#!/bin/bash
# After a handover, the old taker can neither publish nor release (TEAM5). The first machine is started with the config that it had
# as a lone source, as after a roll-back of /etc. Its source.dir names the other machines. A job on the real taker's snapshot
# must keep its hold. In the control the first machine has its present config.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 2s
with_hold_commands "$COPIES/1001"
must within 30 all_have 1
lab kill source
must on reader-0 handover >/dev/null
control || sed -i -e '/advertise/d' -e '/^catalog_copy/d' "$LAB/source.toml"
lab start source 2>/dev/null || { control && broken "the old taker didn't start"; }

fill "$DATA/file" && publish 1002
must within 30 head_is 2
must view job 0
for name in 1003 1004 1005; do sleep 10 && fill "$DATA/file" && publish $name; [ $name != 1003 ] || { must within 30 head_is 3 && must view later 0; }; done
sleep 10
listed=$(holds reader-0)
for name in 1001 1002 1003 1004; do site_holds "$COPIES/$name" || rm -rf "${COPIES:?}/$name"; done
reads "$W/job/file" "$W/truth/1002/file" && reads "$W/later/file" "$W/truth/1003/file" ||
	bug "the taker listed the holds '$listed', but the old one had released a pinned copy ($(commands)), and its job got: $WHY"
held "the pinned copies stayed held"
