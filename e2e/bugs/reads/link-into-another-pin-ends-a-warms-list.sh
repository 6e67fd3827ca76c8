#!/bin/bash
# One line of a list is a link that leads into an inner view of another pin than --pin. `warm` gives up the whole list, and names no line.
# In the control that line names nothing.
# Promise (WARM4): "a bad line is reported and left out, and the exit status is 1".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/p"
echo line >"$DATA/p/weights"
head -c 1M /dev/urandom >"$DATA/input"
control || ln -s p/weights "$DATA/model"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
nested() { on worker-0 run --pin outer --read-timeout 3s --at "$W/at" -- "$FARSNAP" run --pin inner --subtree p --at "$W/at/p" -- "$@"; }
printf '%s\n' "$W"/at/{input,model} >"$W/list"
must nested test -e "$W/at/input"
said=$(nested "$FARSNAP" warm --pin outer --from "$W/list" 2>&1)
must lab kill source
nested cmp "$W/at/input" "$DATA/input" || bug "the good line's file is cold; warm said: ${said//$'\n'/ }"
held "the good line's file is hydrated"
