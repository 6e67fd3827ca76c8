#!/bin/bash
# While the second place is full, snapshots and releases go on (docs/failures.md, SRC7); with readers only a hang or an unmount
# stops them (TEAM7). The shared file system of the snapshots and of catalog_copy fills, and the taker restarts. Ending the pin must still
# release its hold, which is what makes room. In the control the taker doesn't restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source 300M
fill "$DATA/file" 20M && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
for who in $(sources); do lab kill "$who"; done
must cp -a "$LAB/data/catalog-copy" "$COPIES/.farsnap"
sed -i "s|^catalog_copy = .*|catalog_copy = '$COPIES/.farsnap'|" "$LAB"/{source,reader-0}.toml
with_hold_commands "$COPIES/1001"
must on worker-0 pin old >/dev/null
fill "$DATA/file" && publish 1002
must snap >/dev/null
must within 30 all_have 2

{ cat /dev/zero >"$COPIES/.filler"; sync -f "$COPIES"; for i in {1..5000}; do fill "$COPIES/.filler$i" 1K || break; done; } 2>/dev/null
control || { lab kill source && must lab start source; }
must on worker-0 unpin old >/dev/null
released() { ! site_holds "$COPIES/1001"; }
within 60 released && held "the hold was released"
for verb in "source holds break --all" "source handover" "reader-0 handover"; do
	# shellcheck disable=SC2086
	echo "$verb: $(LIMIT=20 on $verb 2>&1 | sed "s|$W/||g")"
done
bug "no machine takes snapshots, and nothing releases the hold: $(problems)"
