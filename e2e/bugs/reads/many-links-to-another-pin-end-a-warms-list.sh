#!/bin/bash
# 40,000 lines of a list lead out of an inner view to one of another pin than --pin, and the last is a good one from the top of the tree. `warm` gives up
# before it, and says that too many views are mounted, of which there are two. In the control those lines name nothing.
# Promise (WARM4): "a list of any length"; "a bad line is reported and left out, and the exit status is 1".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/p"
echo line >"$DATA/weights"
head -c 1M /dev/urandom >"$DATA/p/input"
control || ln -s ../weights "$DATA/p/model"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
nested() { on worker-0 run --pin outer --at "$W/at" -- "$FARSNAP" run --pin inner --subtree p --read-timeout 3s --at "$W/at/p" -- "$@"; }
{ yes "$W/at/p/model" | head -n 40000; echo /p/input; } >"$W/list"
must nested test -e "$W/at/p/input"
said=$(nested "$FARSNAP" warm --pin inner --from "$W/list" 2>&1 | tail -n 1)
must lab kill source
nested cmp "$W/at/p/input" "$DATA/p/input" || bug "the good line's file is cold; warm said: $said"
held "the good line's file is hydrated"
