#!/bin/bash
# A heterogeneous job has --farsnap-max-age just before its script, and so on its last component. It runs on a snapshot
# that is too old, in all components, without a word. Breaks SLURM5.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo old >"$DATA/version"
site
slurm
sleep 3

printf '#!/bin/sh\nsrun --het-group=0,1 cat %s\n' "$AT/version" >"$OUT/job.sh"
flags=(-n1 : -n1 --farsnap-max-age=1s)
control && flags=(-n1 --farsnap-max-age=1s : -n1)
job=$(ada sbatch --parsable --output=job.log "${flags[@]}" job.sh) || held "the job was refused"
within 90 over "$job" || broken "the job didn't end"
! said job '^old$' || bug "with a limit of 1 s, $(log job | grep -c '^old$') components read a snapshot that was over 3 s old"
said job 'farsnap:.* old' || broken "the job said: $(log job)"
held "the job failed: $(log job)"
