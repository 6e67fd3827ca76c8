#!/bin/bash
# A paused source takes no snapshot until `farsnap resume` (docs/commands.md), and losing source.dir is an ordinary fault.
# In the control the source only restarts. COPIES_TOO=1 follows plain copies instead of taking btrfs snapshots.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
if [ -n "${COPIES_TOO:-}" ]; then
	copies_source
	change() { echo "$1" >"$DATA/version" && copy "$1"; }
	tree="directory:$COPIES/*"
else
	btrfs_source 300M
	change() { echo "$1" >"$DATA/version"; }
	tree=btrfs:$DATA
fi
change 1
up --source "$tree" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
must on source pause >/dev/null
change 2
if control; then must lab kill source; else must lab wipe source; fi
must lab start source
! snap >/dev/null 2>"$W/said" || bug "the source took a snapshot, and jobs see version $(seen 0)"
grep -q paused "$W/said" || broken "the snapshot failed otherwise: $(last_said)"
[ "$(seen 0)" = 1 ] || bug "during the pause, a job saw version $(seen 0)"
must on source resume >/dev/null
must snap >/dev/null
[ "$(seen 0)" = 2 ] || bug "after the resume, a job saw version $(seen 0)"
held "the pause lasted until the resume"
