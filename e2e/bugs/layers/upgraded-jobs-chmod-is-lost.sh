#!/bin/bash
# A job of two nodes runs while the site is upgraded from ca881442. A step has made out. After the upgrade the script closes it with chmod 700, and
# the other node writes a log there. In the control the upgrade comes before the job.
# Promise (writable.md): "No copy is open to a user whom its original keeps out". Running jobs outlast an upgrade (CHANGELOG.md).
# Cause: with a baseline of format 1, judgeDir in layer/changes.go doubts every changed directory, and isWanted drops a doubted one in silence if any rival has a mark.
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
slurm
! control || upgrade
echo 'cd "$AT/p"; mkdir -p out; echo log >"out/$1-$SLURMD_NODENAME"' >"$OUT/task"
echo "srun sh -e task a; $GATE; chmod 700 \$AT/p/out; srun -N1 -w worker-1 sh -e task b" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
at_gate
control || upgrade
open_gate
must within 90 over "$id"
mode=$(stat -c %a "$KEPT/p/out")
[ "$mode" = 700 ] || ! in_state "$id" COMPLETED || bug "the job's only chmod gave out 700; it is COMPLETED, and DIR has $mode"
held "the chmod was kept, or the job failed"
