#!/bin/bash
# The #SBATCH lines of a heterogeneous job name one pin for the first component, and another for the second. On the command line that is
# refused. Here the second runs on the first's tree without a word. Breaks SLURM4.
. "$(dirname "$0")/../slurm/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/version"
site
slurm
must ada farsnap pin one >/dev/null
echo two >"$DATA/version"
must snap >/dev/null
must ada farsnap pin two >/dev/null

first=one
! control || first=two
cat >"$OUT/job.sh" <<END
#!/bin/sh
#SBATCH -n1 --farsnap-pin=$first
#SBATCH hetjob
#SBATCH -n1 --farsnap-pin=two
srun --het-group=1 cat $AT/version
END
job=$(ada sbatch --parsable --output=job.log job.sh) || { ! control && held "the job was refused"; broken "the job was refused"; }
within 90 over "$job" || broken "the job didn't end"
! said job '^one$' || bug "the component that named pin two read pin one's tree"
said job '^two$' || broken "the job said: $(log job)"
held "the component read its pin's tree"
