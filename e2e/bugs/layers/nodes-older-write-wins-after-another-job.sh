#!/bin/bash
# Two nodes of a Slurm job write one file, a step apart. Another job changes it and ends, and then the Slurm job ends, so its
# later write must win. There are two files, one for each order of the nodes. The control leaves the other job out.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
cat >"$OUT/script" <<-END
	srun sh -c 'echo early >\$AT/p/f\$SLURM_PROCID'
	srun sh -c 'echo final >\$AT/p/f\$((1 - SLURM_PROCID))'
	$GATE
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB 'sh -e script')
at_gate
control || must job 'echo other | tee p/f0 >p/f1' --pin trial
open_gate
must within 30 in_state "$id" COMPLETED
! grep -q early "$KEPT"/p/f? || bug "the job is COMPLETED, and DIR has a version that it had replaced: $(cd "$KEPT/p" && grep . f? | xargs)"
held "no replaced version came back"
