#!/bin/bash
# After a handover the old taker returns as a reader, and no number is used twice (TEAM5, SRC1). The operator hands over from a frozen taker, and then source.catalog_copy is restored.
# The old taker wakes before the new one has looked there, and begins a reign with the new one's number. Both then keep the same token.
# In the control the new taker looks first.
#   RESTART=1   the old taker is dead instead, and is started after the restore
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
place=$LAB/data/catalog-copy
takes() {
	LIMIT=10 on "$1" machines --json 2>/dev/null |
		jq -e --arg self "$(sed -n 's/^ *advertise = .\(.*\).$/\1/p' "$LAB/$1.toml")" 'any(.address == $self and .takes_snapshots)' >/dev/null
}
reigns() { grep -c 'this machine takes the snapshots' "$LAB/logs/$1.log"; }
deposed() { grep -q 'no longer takes the snapshots' "$LAB/logs/$1.log"; }
copies_source
echo 1 >"$DATA/version" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
must within 30 all_have 1
must lab pause source && must cp -a "$place" "$W/backup" && must lab resume source
must lab kill source && must lab start source && must within 30 all_have 1
if [ -n "${RESTART:-}" ]; then must lab kill source; else must lab pause source; fi
must on reader-0 handover >/dev/null
echo 2 >"$DATA/version" && publish 1002 && must on reader-0 snapshot --wait >/dev/null

before=$(reigns source)
must lab pause reader-0
must rm -r "${place:?}" && must cp -a "$W/backup" "$place"
! control || { must lab resume reader-0 && must within 30 deposed reader-0; }
if [ -n "${RESTART:-}" ]; then must lab start source; else must lab resume source; fi
within 20 eval '[ "$(reigns source)" -gt "$before" ] || ! alive source'
control || must lab resume reader-0
within 20 eval '! takes source || ! takes reader-0' && held "at most one machine takes snapshots"

said="$(problems source)$(problems reader-0)"
must lab pause catalog-0 # Otherwise the second may learn of the first's snapshot in time.
echo 3 >"$DATA/version" && publish 1003 && first=$(LIMIT=20 on source snapshot 2>&1)
echo 4 >"$DATA/version" && publish 1004 && second=$(LIMIT=20 on reader-0 snapshot 2>&1)
bug "both machines take snapshots, and status says [$said]. Of two copies, one said [$first], and the other [$second]"
