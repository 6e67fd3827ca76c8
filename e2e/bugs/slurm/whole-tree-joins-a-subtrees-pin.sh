#!/bin/bash
# A job asks for the whole tree with --farsnap-subtree=/data, and names a pin of one directory. It runs, and finds only that
# directory. With /data/ it is refused. Breaks PIN5, SLURM5.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$DATA/speech" "$DATA/vision"
site --workers 2
slurm
must ada farsnap pin trial --subtree vision >/dev/null
top=$AT
! control || top=$AT/

job=$(submit --farsnap-pin=trial "--farsnap-subtree=$top" "echo sees \$(ls $AT)") || broken "sbatch failed"
within 40 over "$job" || broken "the job didn't end"
! said "$job" '^sees vision' || bug "a job that asked for the whole tree $(log "$job")"
said "$job" 'not the whole tree' || broken "the job said: $(log "$job")"
held "the job was refused"
