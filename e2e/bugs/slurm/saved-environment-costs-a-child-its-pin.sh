#!/bin/bash
# A job saves its environment with `env -0`, and submits its successor with that --export-file and --farsnap-pin=$FARSNAP_PIN.
# The sweep ends the pin while the second job waits, and that fails. Breaks SLURM3, SLURM8.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo v1 >"$DATA/version"
site
slurm

save='env -0'
! control || save='env -0 | grep -zv ^SLURM_FARSNAP_'
first=$(submit "$save >environment
	sbatch --parsable --output=%A.log --hold --export-file=environment --farsnap-pin=\$FARSNAP_PIN --wrap 'cat $AT/version'")
within 60 in_state "$first" COMPLETED || broken "the first job: $(log "$first")"
second=$(log "$first")
echo v2 >"$DATA/version" && must snap >/dev/null
sleep 30 # past the time in which a new job with hidden flags keeps every pin
must ada scontrol release "$second"
within 60 over "$second" || broken "the second job didn't end"
said "$second" '^v1$' || bug "the second job should have read v1, and said: $(log "$second")"
held "the second job had the first one's tree"
