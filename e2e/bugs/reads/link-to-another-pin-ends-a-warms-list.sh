#!/bin/bash
# One line of a list is a link that leads out of an inner view to one of another pin than --pin. `warm` gives up the whole list, and names no line.
# In the control that line names nothing.
# Promise (WARM4): "a bad line is reported and left out, and the exit status is 1".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/p"
echo line >"$DATA/weights"
head -c 1M /dev/urandom >"$DATA/p/input"
control || ln -s ../weights "$DATA/p/model"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
nested() { on worker-0 run --pin outer --at "$W/at" -- "$FARSNAP" run --pin inner --subtree p --read-timeout 3s --at "$W/at/p" -- "$@"; }
printf '%s\n' "$W"/at/p/{input,model} >"$W/list"
must nested test -e "$W/at/p/input"
said=$(nested "$FARSNAP" warm --pin inner --from "$W/list" 2>&1)
must lab kill source
nested cmp "$W/at/p/input" "$DATA/p/input" || bug "the good line's file is cold; warm said: ${said//$'\n'/ }"
held "the good line's file is hydrated"
