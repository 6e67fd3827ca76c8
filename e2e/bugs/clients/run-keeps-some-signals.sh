#!/bin/bash
# docs/internals/views.md says that `run` passes on all signals but those that stop a process. SIGRTMIN and SIGABRT end `run` itself, which kills the
# command before its handler can run, and SIGXFSZ, SIGIO and SIGPROF are dropped. Breaks MOUNT4.
. "$(dirname "$0")/../lib.sh"
up --source synthetic:1000 --workers 1 --catalogs 1 --stores 1

signals="RTMIN ABRT XFSZ IO PROF" lost=
control && signals="RTMIN+1 USR1"
for signal in $signals; do
	rm -f "$W/said"
	job="trap 'echo handled; exit' $signal; echo ready; for i in {1..100}; do sleep 0.1; done"
	background env "FARSNAP_CONFIG=$LAB/worker-0.toml" "$FARSNAP" run --at "$W/at" -- bash -c "$job" >"$W/said" 2>&1
	run=$!
	within 60 grep -q ready "$W/said" || broken "the job didn't start: $(cat "$W/said")"
	kill -s "$signal" $run
	wait $run 2>/dev/null
	status=$?
	grep -q handled "$W/said" || lost="$lost SIG$signal (status $status)"
done
[ -z "$lost" ] || bug "the command's handler never ran for:$lost"
held "the command handled each signal"
