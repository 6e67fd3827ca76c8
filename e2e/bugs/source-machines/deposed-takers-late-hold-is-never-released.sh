#!/bin/bash
# The source releases each snapshot once nobody needs it (HOLD1, DIR4, CHECK12), also after a handover from a paused machine (TEAM5).
# The taker's machine freezes just as it has begun `hold`. The other takes over, and the site goes on. The first thaws, its command
# holds the snapshot, and nobody ever releases that. In the control the machine freezes with no command under way.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
echo 1 >"$DATA/version" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 1s
with_hold_commands "$COPIES/1001"
sed -i '1r /dev/stdin' "$W/mark" <<-END
	if [ "\$1 \${2##*/}" = "hold 1002" ] && mkdir $W/begun 2>/dev/null; then
		while [ -e $W/frozen ]; do sleep 0.1; done
		trap 'touch $W/done' EXIT
	fi
END
must within 30 all_have 1
control || touch "$W/frozen"
echo 2 >"$DATA/version" && publish 1002
must within 30 test -d "$W/begun"
! control || must within 30 head_is 2
lab pause source
must on reader-0 handover >/dev/null
echo 3 >"$DATA/version" && publish 1003
must on reader-0 snapshot --wait >/dev/null
only_newest() { ! site_holds "$COPIES/1001" && ! site_holds "$COPIES/1002" && [ "$(holds reader-0 | wc -w)" = 1 ]; }
must within 60 only_newest
# The machine thaws, and its command happens to get a core first.
rm -f "$W/frozen" && must within 10 test -e "$W/done"
lab resume source
echo 4 >"$DATA/version" && publish 1004
must on reader-0 snapshot --wait >/dev/null
must within 60 all_have "$(holds reader-0 | awk '{ print $NF }')" reader-0
within 30 only_newest || bug "the site can never prune 1002: the source lists only hold $(holds reader-0), status has [$(problems reader-0)], and the commands were $(commands)"
held "only the newest is held"
