#!/bin/bash
# Snapshots go on, and no hold leaks (TEAM7, HOLD1). While the taker runs `hold`, source.catalog_copy is replaced by a backup from before its last restart.
# It takes its own earlier reign for another machine with its address, and exits. In the control the backup is of its present reign.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
with_hold_commands "$COPIES/1001"
must within 30 all_have 1
place=$LAB/data/catalog-copy
must lab pause source && must cp -a "$place" "$W/backup" && must lab resume source
control || { must lab kill source && must lab start source && must within 30 all_have 1; }
sed -i '1r /dev/stdin' "$W/mark" <<-END
	[ "\$1 \${2##*/}" != "hold 1002" ] || [ -e $W/began ] || { touch $W/began; sleep 3; }
END
fill "$DATA/file" && publish 1002
background on source snapshot >/dev/null 2>&1
must within 30 test -e "$W/began"
must mv "$place" "$W/replaced" && must mv "$W/backup" "$place"
sleep 8
alive source || bug "the taker exited: $(tail -n 1 "$LAB/logs/source.log")"
for name in 1003 1004; do
	fill "$DATA/file" && publish $name
	within 60 snap >/dev/null || bug "no snapshot is applied: $(problems)"
done
within 60 eval '! site_holds "$COPIES/1002"' || bug "a hold leaked, after [$(commands)]"
held "snapshots went on, and the hold was released"
