#!/bin/bash
# A snapshot is released when its last need ends (HOLD1, DIR4). The site rotates while a `hold` command is on its way, so that it holds the next
# hourly.0. The site rotates again before the source's next round, so that one is never adopted. In the control the command ends before the rotation.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
snapshots_source
rotate() {
	for n in 2 1 0; do [ ! -e "$SNAPS/hourly.$n" ] || must mv "$SNAPS/hourly.$n" "$SNAPS/hourly.$((n + 1))"; done
	fill "$DATA/file" && take hourly.0
}
rotate
small_up --source "directory:$SNAPS/hourly.*"
with_hold_commands "$SNAPS/hourly.0"
must snap >/dev/null
must sed -i "3i while [ \$1 = hold ] && [ -e $W/late ]; do sleep 0.1; done" "$W/mark"

rotate && : >"$W/commands"
control || touch "$W/late"
background snap >/dev/null 2>&1
must within 20 grep -q hold "$W/commands"
! control || wait $!
rotate && rm -f "$W/late"
wait $!
rotate
must snap >/dev/null
none_left() { ! site_holds "$SNAPS/hourly.1" && ! site_holds "$SNAPS/hourly.2" && ! site_holds "$SNAPS/hourly.3"; }
within 25 none_left || [ -n "$(problems)" ] || bug "the site must keep a snapshot for ever, though \`holds\` lists only '$(holds)'. The commands were: $(commands)"
held "no hold leaked unseen"
