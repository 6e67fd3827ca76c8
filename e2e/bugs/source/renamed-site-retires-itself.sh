#!/bin/bash
# After a change of `destination.name`, `holds retire` with the old name ends only what was held for that name (OPS12, HOLD1).
# The site is renamed from "kestrel-20260301" to "kestrel", with no job running. A job starts, and the old name is then retired,
# as deployment.md says. In the control the old name is "kestrel-trial".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
old=kestrel-20260301
! control || old=kestrel-trial
btrfs_source
layout() { describe "$DATA" "name = '$1'" && node n1 11 "$BOTH" && node s2 12 "$STORE" && worker w1; }
layout $old && init && deploy source n1 s2 w1
must at w1 wait >/dev/null
must settle n1

layout kestrel && init --overwrite
stop n1 s2 && deploy n1 s2
files "$DATA/d" 5 && truth=$(sums "$DATA")
applied() { at n1 status --json | jq -e ".head.number >= $1" >/dev/null; } # `farsnap wait` hangs after this renaming.
newer() { must within 60 applied "$(at source snapshot --json | jq .number)"; }
newer && must mount_at job w1 --pin job
files "$DATA/d" 5 && newer

at source holds retire $old >"$W/said" 2>&1
sleep 8
[ "$(LIMIT=40 sums "$W/job")" = "$truth" ] ||
	bug "a job of the renamed site gets: $(timeout -s KILL 20 cat "$W/job/d/f1" 2>&1 >/dev/null | sed "s|$W/||"). status says: $(problems n1 | grep -m1 retired)"
held "the job reads its files"
