#!/bin/bash
# The sweep lifts only the hold that a job was submitted with. Here the user releases an array by hand during its warm, sees its
# first task run, and holds the others. In the control she does so after the warm.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
head -c 30M /dev/urandom >"$DATA/input"
site --rate 20Mbit/s
slurm
id=$(submit --hold --array=1-3%1 --farsnap-warm=input "touch \$OUT/ran\$SLURM_ARRAY_TASK_ID; $GATE")
warmed() { as 0 squeue -h -j "$id" -O admin_comment:200 | grep -q farsnap:warmed; }
sleep 2
! control || must within 40 warmed
must ada scontrol release "$id"
at_gate
must ada scontrol hold "${id}_[2-3]"
control || ! warmed || broken "the warm ended too soon"
open_gate
! within 25 test -e "$OUT/ran2" || bug "the tasks that their user had held were released, and ran"
held "the tasks stay held"
