#!/bin/bash
# SIGTSTP that is sent to `run` alone stops it, but not its command. Breaks MOUNT4. The control signals their group, as Ctrl-Z does.
. "$(dirname "$0")/../lib.sh"
up --source synthetic:1000 --catalogs 1 --stores 1 --workers 1 --rtt 1ms
set -m
background env FARSNAP_CONFIG="$LAB/worker-0.toml" "$FARSNAP" run --at "$W/at" -- sh -c "echo \$\$ >$W/command; exec sleep 100"
run=$!
set +m
within 60 test -s "$W/command" || broken "the job didn't start"
if control; then kill -TSTP -- "-$run"; else kill -TSTP "$run"; fi
within 10 grep -q '^State:.T' "/proc/$(cat "$W/command")/status" || bug "the command still runs"
held "the command has stopped"
