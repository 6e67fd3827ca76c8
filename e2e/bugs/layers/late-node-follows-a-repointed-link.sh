#!/bin/bash
# A Slurm job's DIR is the link `latest`. Before its first step on its second node, the user points the link at another directory, and a second job saves its model there.
# That step's model then replaces that one, and the first job's writes lie in two directories. In the control the job has had a step on that node before.
# Promise (writable.md): "All nodes start from the same state of `DIR`, even one whose first step comes late", and DIR keeps a job's writes.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
must ada mkdir one two
must ada ln -s one latest
flags=(--farsnap-pin=trial --farsnap-writable="$OUT/latest" --farsnap-writable-size=64MiB)
control && early='srun -N2 true' || early=true
first=$(submit -N2 "${flags[@]}" "$early; echo first >\$AT/p/log; $GATE; srun -N1 -n1 -w worker-1 sh -c 'echo first >\$AT/p/model'")
at_gate
must ada ln -sfn two latest
second=$(submit -w worker-0 "${flags[@]}" 'echo second >$AT/p/model')
must within 60 over "$second"
must grep -qx second "$OUT/two/p/model"
open_gate
must within 60 over "$first"
one=$(cat "$OUT/one/p/model" 2>/dev/null || echo no) two=$(cat "$OUT/two/p/model")
[ "$two" = second ] || bug "the first job is $(state "$first"); its directory has $one model, and the second job's has the $two one"
held "the first job is $(state "$first"); its directory has the $one model, and the second job's has the $two one"
