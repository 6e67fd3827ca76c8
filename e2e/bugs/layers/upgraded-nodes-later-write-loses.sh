#!/bin/bash
# A job of two nodes runs while the site is upgraded from ca881442. Its script has written "started". After the upgrade the other node's first step
# writes "done" there, and the script then its log. In the control the upgrade comes before the job.
# Promise (writable.md): "Of two nodes that write one file, the later write wins". Running jobs outlast an upgrade (CHANGELOG.md).
# Cause (by reading): a layer of ca881442 has no Run, so rivalsAt in layer/history.go takes the job's nodes for two jobs, and goes by their ends.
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
echo 'cd "$AT/p"; mkdir -p out; echo done >out/status' >"$OUT/task"
echo "cd \$AT/p; mkdir out; echo started >out/status; $GATE; srun -D \$OUT -N1 -w worker-1 sh -e task; echo >out/log" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
at_gate
control || upgrade
open_gate
must within 90 over "$id"
found=$(cat "$KEPT/p/out/status")
[ "$found" = 'done' ] || ! in_state "$id" COMPLETED || bug "the job is COMPLETED, and DIR has the earlier write, $found"
held "the job is $(state "$id"), and DIR has $found"
