#!/bin/bash
# A Slurm job's DIR is the link `latest`. While it runs, the user copies that directory to start a variant, points the link at the copy, and a second job saves its model there.
# Each model must reach its own directory. In the control the second directory is a new one.
# Promise (writable.md): DIR keeps a job's writes. Jobs that began in different directories must not replace each other's.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
must ada mkdir one
must ada ln -s one latest
flags=(-w worker-0 --farsnap-pin=trial --farsnap-writable="$OUT/latest" --farsnap-writable-size=64MiB)
first=$(submit "${flags[@]}" "echo first >\$AT/p/model; $GATE")
at_gate
if control; then must ada mkdir two; else must ada cp -a one two && must ada farsnap layers release "$(ada farsnap layers --json | jq -r '.[0].id')" two; fi
must ada ln -sfn two latest
second=$(submit "${flags[@]}" 'echo second >$AT/p/model')
must within 60 over "$second"
must grep -qx second "$OUT/two/p/model"
open_gate
must within 60 over "$first"
one=$(cat "$OUT/one/p/model" 2>/dev/null || echo no) two=$(cat "$OUT/two/p/model")
[ "$one $two" = "first second" ] || bug "the first job is $(state "$first"); its directory has $one model, and the second job's has the $two one"
held "the first job is $(state "$first"); its directory has the $one model, and the second job's has the $two one"
