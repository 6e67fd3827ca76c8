#!/bin/bash
# A job runs through the upgrade from ca881442. Its node's slurmd hangs, the node is set down, and Slurm runs the job again on another. While that
# run is under way the first writes its draft once more. The node answers again, and the rerun completes last. In the control the upgrade comes first.
# Promise (writable.md): "of two that change the same file, the later to end wins".
# Cause: sharesRun in layer/history.go goes by the job's id for a layer of format 1, so two runs of a requeued job pass for two nodes of one run.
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
	echo final >"$AT/p/result"; touch rerun; await go; sleep 2
fi
END
id=$(submit --requeue --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
at_gate
control || upgrade
node=$(cat "$OUT/node") && slurmd=$(cat "$W/slurm/$node.pid")
on_exit "kill -CONT $slurmd"
must kill -STOP "$slurmd"
must as 0 scontrol update NodeName="$node" State=DOWN Reason=hung
must within 100 test -e "$OUT/drafted"
must kill -CONT "$slurmd"
must as 0 scontrol update NodeName="$node" State=RESUME
settled() { NODE=${node#worker-} as 0 farsnap layers --json | jq -e 'all(.[]; tostring | test("unsaved"; "i"))' >/dev/null; }
must within 100 settled
open_gate
must within 60 in_state "$id" COMPLETED
found=$(cat "$KEPT/p/result")
[ "$found" = final ] || bug "the job is $(state "$id"), and its rerun ended last; DIR has the abandoned first run's $found"
held "the rerun's result stays"
