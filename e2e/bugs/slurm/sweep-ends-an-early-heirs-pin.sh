#!/bin/bash
# A pipeline is submitted at once: its second job, with --export-file, names the first's pin and depends on it. The first waits in
# the queue for a few sweeps, so the second was there before that pin. The sweep ends the pin with the first job, and the second
# fails. Breaks SLURM3, SLURM8. In the control the second job's flags aren't hidden.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo v1 >"$DATA/version"
site
slurm
must bob farsnap pin other >/dev/null # With no pin at all, the sweep reads no job's flags.

printf 'PATH=/usr/bin:/bin\0' >"$OUT/environment"
hide=--export-file=environment
control && hide=--export=ALL
first=$(submit --hold "cat $AT/version") || broken "submit the first job"
second=$(submit --hold $hide "--dependency=afterok:$first" "--farsnap-pin=slurm/$ADA/kestrel/$first" "cat $AT/version") || broken "submit the second job"
sleep 6 # several sweeps, as in a busy queue
must ada scontrol release "$first"
{ within 60 over "$first" && said "$first" '^v1$'; } || broken "the first job said: $(log "$first")"
sleep 6
must ada scontrol release "$second"
within 60 over "$second" || broken "the second job didn't end"
said "$second" '^v1$' || bug "the second job should have read v1, and said: $(log "$second")"
held "both jobs had one tree"
