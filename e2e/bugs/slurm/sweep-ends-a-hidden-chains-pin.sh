#!/bin/bash
# Each job of a chain submits the next with --farsnap-pin=$FARSNAP_PIN and --export-file. The sweep keeps the first job's pin only for
# jobs that were submitted while that one ran, so the third fails. slurm.md says that the pin lasts for it. Breaks SLURM3, SLURM8.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo v1 >"$DATA/version"
site
slurm

printf 'PATH=/usr/bin:/bin\0SLURM_CONF=%s\0' "$W/slurm/worker-0/slurm.conf" >"$OUT/environment"
hide=--export-file=environment
control && hide=--export=ALL
cat >"$OUT/link.sh" <<END
#!/bin/sh
cat $AT/version
sbatch --parsable --output=%A.log --hold $hide --farsnap-pin=\$FARSNAP_PIN link.sh
END
job=$(ada sbatch --parsable --output=%A.log link.sh) || broken "submit the first job"
for link in 1 2 3; do
	within 60 over "$job" || broken "job $link didn't end"
	said "$job" '^v1$' || bug "job $link of the chain should have read v1, and said: $(log "$job")"
	job=$(log "$job" | tail -1)
	sleep 6 # several sweeps
	[ $link = 3 ] || must ada scontrol release "$job"
done
held "all three jobs had the first one's tree"
