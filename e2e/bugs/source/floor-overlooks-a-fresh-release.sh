#!/bin/bash
# Before `free_floor` breaks a hold, the site's tool gets two minutes to prune what was released (HOLD11, docs/retention.md). A job ends, which releases 250 MB.
# Free space then dips below the floor, and the tool prunes 30 s later, which is enough. The other job must keep its hold. In the control the tool prunes first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source 1G
fill "$DATA/file" && fill "$DATA/big" 250M && publish 1001
rm "$DATA/big" "$W/truth/1001/big"
small_up --source "directory:$COPIES/*" --hold-budget 100GB
sed -i "/^\[source\]/a free_floor = '600 MB'" "$LAB/source.toml"
with_hold_commands "$COPIES/1001"
for n in 1 2; do
	must view "job$n" 0
	fill "$DATA/file" && publish "100$((n + 1))"
	must snap >/dev/null
done
must within 20 holds_are "1 2 3"

prune() { for n in 1 2; do site_holds "$COPIES/100$n" 2>/dev/null || rm -rf "${COPIES:?}/100$n"; done; }
must on worker-0 unmount "$W/job1" >/dev/null
must within 30 holds_are "2 3"
! control || { prune && sync -f "$COPIES"; }
must fallocate -l 200M "$COPIES/.new-data"
sleep 30
prune
reads "$W/job2/file" "$W/truth/1002/file" || bug "within 30 s of a release that was enough, the source holds only '$(holds)', and the second job got: $WHY"
held "no hold was broken"
