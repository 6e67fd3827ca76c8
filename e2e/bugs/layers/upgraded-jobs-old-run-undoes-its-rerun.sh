#!/bin/bash
# A job runs through the upgrade from ca881442. Its node's slurmd hangs, the node is set down, and Slurm runs the job again on another. While that
# run is under way the first writes its draft once more. The rerun completes, and the node answers again. In the control the upgrade comes first.
# Promise (writable.md): "of two that change the same file, the later to end wins", and "A late copy never replaces a newer result".
# Cause: hasRunAgain in slurm/writable.go needs the name of the run, which that release's record lacks. The first run gets the rerun's end.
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
CRED_EXPIRE=10 slurm
! control || upgrade
cat >"$OUT/script" <<'END'
await() { until [ -e "$1" ]; do sleep 0.1; done; }
if [ -z "$SLURM_RESTART_COUNT" ]; then
	echo "$SLURMD_NODENAME" >node; touch waiting; await rerun; sleep 1; echo draft >"$AT/p/result"; touch drafted; sleep 200
else
	echo final >"$AT/p/result"; touch rerun; await drafted; sleep 2
fi
END
id=$(submit --requeue --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
at_gate
control || upgrade
node=$(cat "$OUT/node") && slurmd=$(cat "$W/slurm/$node.pid")
on_exit "kill -CONT $slurmd"
must kill -STOP "$slurmd"
must as 0 scontrol update NodeName="$node" State=DOWN Reason=hung
must within 100 in_state "$id" COMPLETED
must grep -q final "$KEPT/p/result"
must kill -CONT "$slurmd"
must as 0 scontrol update NodeName="$node" State=RESUME
settled() { NODE=${node#worker-} as 0 farsnap layers --json | jq -e 'all(.[]; tostring | test("unsaved"; "i"))' >/dev/null; }
must within 100 settled
found=$(cat "$KEPT/p/result")
[ "$found" = final ] || bug "the job is $(state "$id"), and its abandoned first run has replaced the result with its $found"
held "the rerun's result stays"
