#!/bin/bash
# A process outlives its job, and a live job has an orphan in a mount namespace of its own. The reads of both fail, which fails an
# older job on that pin that read nothing. In the control the reads succeed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
btrfs_source 300M
echo 1 | tee "$DATA"/{left,orphan} >/dev/null
small_up --source "btrfs:$DATA"
job() { on worker-0 run --at "$W/at" --pin one -- sh -c "cd $W; $1" >>"$W/said" 2>&1; }
# reader FILE: prints a command that starts an orphan, which reads the file later.
reader() { echo "(unshare -m sh -c 'until [ -e go ]; do sleep 0.1; done; cat at/$1; touch read-$1' &)"; }
on_exit "touch $W/go $W/end"
background job 'touch began; until [ -e end ]; do sleep 0.1; done'
innocent=$!
must within 30 test -e "$W/began"
must job "$(reader left)"
background job "$(reader orphan); touch parent; until [ -e read-orphan ]; do sleep 0.1; done"
parent=$!
must within 30 test -e "$W/parent"
job '(true &); for i in $(seq 200); do sleep 0.1; ps -o stat= --ppid $PPID | grep -q Z || exit 0; done; exit 1' || bug "run leaves a zombie"

echo 2 | tee "$DATA"/{left,orphan} >/dev/null
must try_snap
control || must on source holds break 1 >/dev/null
touch "$W/go"
must within 60 test -e "$W/read-left"
if wait $parent; then control || bug "the orphan's own job succeeded"; else ! control || broken "$(cat "$W/said")"; fi
touch "$W/end"
wait $innocent || bug "a job that read nothing failed"
held "only the reader's own job failed"
