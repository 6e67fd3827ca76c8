#!/bin/bash
# A Slurm job runs while the site is upgraded from ca881442. A step then puts the best model in place with `cp -p`. Another job, which
# began before that step, writes a worse one and ends first. In the control the upgrade comes before both.
# Promise (writable.md): of two jobs that change a file, "the later to end wins". Running jobs outlast an upgrade (CHANGELOG.md).
# Cause: with a baseline of format 1, judgeFile in layer/changes.go doubts such a write, so settle doesn't make it Own, and the job's end forgets it.
#   FARSNAP_OLD=PATH   ca881442, already built
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
old=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$old" ] || { mkdir "$W/old" && git archive ca881442 | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build ca881442"
FARSNAP=$W/program
must install -m 755 "$old" "$FARSNAP"
upgrade() {
	must install -m 755 "$TESTED" "$FARSNAP" && must install -m 755 "$TESTED" "$W/bin/farsnap"
	for who in source catalog-0 store-0 worker-0 worker-1; do lab kill $who && must lab start $who; done
}
install -d -o $ADA -g $ADA "$DATA/p"
site
must job 'echo best >p/best; echo first >p/model' --pin trial
slurm
! control || upgrade
steps='touch begun; until [ -e upgraded ]; do sleep 0.1; done; srun cp -p $AT/p/best $AT/p/model && until [ -e end ]; do sleep 0.1; done'
id=$(submit -N1 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "$steps")
must within 60 test -e "$OUT/begun"
control || upgrade
background job "echo worse >p/model; $GATE" --pin trial
other=$!
at_gate
touch "$OUT/upgraded"
must within 60 grep -qx best "$KEPT/p/model"
open_gate
must wait $other
touch "$OUT/end"
must within 60 over "$id"
found=$(cat "$KEPT/p/model")
[ "$found" = best ] || ! in_state "$id" COMPLETED || bug "the job that wrote and ended last is COMPLETED, and DIR has $found"
held "the later write was kept, or its job failed"
