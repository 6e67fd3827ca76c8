#!/bin/bash
# A job submits its successor with --farsnap-pin=$FARSNAP_PIN and --export-file, which hides that flag from the sweep. The sweep ends the
# first job's pin while the second waits, and the second fails. slurm.md says that the pin lasts for it. Breaks SLURM3, SLURM8.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo v1 >"$DATA/version"
site
slurm

printf 'PATH=/usr/bin:/bin\0' >"$OUT/environment"
hide=--export-file=environment
control && hide=--export=NONE
first=$(submit "sbatch --parsable --output=%A.log --hold $hide --farsnap-pin=\$FARSNAP_PIN --wrap 'cat $AT/version'")
within 60 in_state "$first" COMPLETED || broken "the first job: $(log "$first")"
second=$(log "$first")
echo v2 >"$DATA/version" && must snap >/dev/null
sleep 8 # several sweeps
must ada scontrol release "$second"
within 60 over "$second" || broken "the second job didn't end"
said "$second" '^v1$' || bug "the second job should have read v1, and said: $(log "$second")"
held "the second job had the first one's tree"
