#!/bin/bash
# Under e58bbfc4 two jobs' copies fail, and so their layers have no marks. A later job then writes in the second one's DIR. After the upgrade
# the first layer must keep other workers out of its DIR, and be saved there. The second may be saved only elsewhere.
# In the control no later job writes, and both are saved in their places.
#   FARSNAP_OLD=PATH   e58bbfc4, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
use_release e58bbfc4 "${FARSNAP_OLD:-}"
btrfs_source 300M
mkdir "$DATA/gone" && echo input | tee "$DATA/input" >"$DATA/gone/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 2 --rtt 2ms
# keep WORKER NAME 'SCRIPT'
keep() { job "$1" --pin trial --writable="$W/$2" --writable-size 64MiB -- sh -ec "cd $W/at; $3" 2>"$W/said"; }
look='echo * $(cat model input) $(stat -c %h:%a model) $(readlink best)'
for dir in first second; do
	must keep 0 $dir 'rm -r gone; echo 1 >model; ln model twin'
	! keep 0 $dir "echo 2 >>model; chmod 600 model; echo more >>input; ln -s model best; mv $W/$dir/.farsnap-layer $W/away" || broken "the copy didn't fail"
	must mv "$W/away" "$W/$dir/.farsnap-layer"
done
control || must keep 1 second 'echo newer >model; touch -d 2001-01-01 model'

upgrade && each start all && must on worker-0 wait >/dev/null
layer() { on worker-0 layers --json | jq -er --arg dir "$W/$1" '.[] | select(.keep == $dir).id'; }
whole='best input model twin 1 2 input more 2:600 model'
background keep 1 first "$look >$W/seen"
next=$!
within 40 grep -qs "in use by .*layer $(layer first)" "$W/said" || bug "a job on the other worker didn't wait for the first layer: $(cat "$W/said" "$W/seen")"
on worker-0 layers save "$(layer first)" || bug "the first layer can't be saved"
wait $next && [ "$(cat "$W/seen")" = "$whole" ] || bug "the next job found: $(cat "$W/seen" "$W/said")"

to=second
if ! control; then
	! on worker-0 layers save "$(layer second)" || bug "the second layer was saved over a newer job's files"
	[ "$(keep 0 second 'cat model')" = newer ] || bug "the newer model has gone: $(cat "$W/said")"
	to=rescued
fi
on worker-0 layers save "$(layer second)" --to "$W/$to" || bug "the second layer can't be saved to $to"
found=$(keep 1 $to "$look")
[ "$found" = "$whole" ] || bug "the second layer has: $found $(cat "$W/said")"
held "both layers are whole, and nothing newer was replaced"
