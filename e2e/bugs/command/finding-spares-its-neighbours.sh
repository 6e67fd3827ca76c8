#!/bin/bash
# The program leaves out a write. Jobs that have listed its directory and read only a right file there must succeed, also after a
# restart of their agent, and so must one that does so after the finding. Those that have seen the old file or its size must fail.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir "$DATA/a"
echo 1 | tee "$DATA"/a/{edited,right} >/dev/null
command_up 24h
must shows a/edited 1 # A cold read would fail the check at the open.
echo 22 >"$DATA/a/edited"
omit
must on worker-0 pin named >/dev/null
# job NAME COMMAND FLAGS
job() {
	on worker-0 run --at "$W/at" "${@:3}" -- sh -c "cd $W/at/a && $2 && touch $W/$1.began && until [ -e $W/go ]; do sleep 0.2; done" >"$W/$1.said" 2>&1
	echo $? >"$W/$1.status"
}
background job right 'cat right'
background job listing 'ls && cat right'
background job writing 'ls && cat right >copy' --writable
background job wrong 'ls && cat edited'
background job size 'ls -l'
all() { for job in right listing writing wrong size; do [ -e "$W/$job.$1" ] || return; done; }
must within 60 all began
lab kill worker-0
must lab start worker-0
must on source verify --listing >/dev/null
must within 70 complains 'lacks changes\|lacks a change' worker-0
said=$(plainly on worker-0 run --pin named --at "$W/at" -- sh -c "cd $W/at/a && ls && cat right") || bug "a later job got: $said"
said=$(plainly on worker-0 run --pin named --at "$W/at" -- ls -l "$W/at/a") && bug "a later job got the old size: $said"
touch "$W/go"
must within 30 all status
for job in right listing writing; do
	[ "$(cat "$W/$job.status")" = 0 ] || bug "$job kept to a right file, and failed: $(cat "$W/$job.said")"
done
for job in wrong size; do
	[ "$(cat "$W/$job.status")" != 0 ] || bug "$job saw the old file, and succeeded"
done
held "only the jobs that had seen the old file failed"
