#!/bin/bash
# Two of a user's `run` jobs are on one pin and worker, and so share a view. With the agent down, both wait to look up the same name.
# The second waits behind the first's lookup, beyond SIGKILL. Breaks MOUNT9. In the control it looks up another name.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo data | tee "$DATA"/{config,other} >/dev/null
up --source "btrfs:$DATA" --workers 1 --catalogs 1
on_exit "lab start worker-0"

names=(config config)
! control || names[1]=other
for i in 0 1; do
	background on worker-0 run --at "$W/at" --pin both -- sh -c "echo \$\$ >$W/pid-$i; until [ -e $W/go-$i ]; do sleep 0.2; done; exec stat $W/at/${names[i]} >/dev/null"
	within 60 test -s "$W/pid-$i" || broken "job $i didn't start"
done
lab kill worker-0
for i in 0 1; do
	touch "$W/go-$i"
	within 30 grep -q lookup_slow "/proc/$(cat "$W/pid-$i")/stack" || broken "job $i doesn't wait"
done
second=$(cat "$W/pid-1")
must kill -9 "$second"
ended() { ! grep -qs '^State:.[^Z]' "/proc/$second/status"; }
within 30 ended || bug "30 s after SIGKILL the process still sleeps in $(cat "/proc/$second/wchan")"
held "SIGKILL ended the process"
