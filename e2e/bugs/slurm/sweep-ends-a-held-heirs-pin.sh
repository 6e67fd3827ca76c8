#!/bin/bash
# A pipeline is submitted at once. Its last job, with --export-file, names the first's pin, and is only held. The first waits in the queue
# for a few sweeps, so the last was there before that pin. The sweep ends the pin with the first job, and the last fails. Breaks SLURM3, SLURM8.
#   INDIRECT=1  the last job also depends on the first, through another
#   CONTROL=1   its flags aren't hidden
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo v1 >"$DATA/version"
site
slurm
must bob farsnap pin other >/dev/null # With no pin at all, the sweep reads no job's flags.

printf 'PATH=/usr/bin:/bin\0' >"$OUT/environment"
flags=(--export-file=environment)
control && flags=(--export=ALL)
first=$(submit --hold "cat $AT/version") || broken "submit the first job"
if [ -n "${INDIRECT:-}" ]; then
	middle=$(submit "--dependency=afterok:$first" true) || broken "submit the middle job"
	flags+=("--dependency=afterok:$middle")
fi
last=$(submit --hold "${flags[@]}" "--farsnap-pin=slurm/$ADA/kestrel/$first" "cat $AT/version") || broken "submit the last job"
sleep 6 # several sweeps, as in a busy queue
must ada scontrol release "$first"
{ within 60 over "$first" && said "$first" '^v1$'; } || broken "the first job said: $(log "$first")"
sleep 6
must ada scontrol release "$last"
within 60 over "$last" || broken "the last job didn't end"
said "$last" '^v1$' || bug "the last job should have read v1, and said: $(log "$last")"
held "both jobs had one tree"
