#!/bin/bash
# After a restore, no Slurm job that may have had a tree gets another (SLURM10, SLURM2). A login node's clock is five minutes fast. Its job runs and is requeued,
# and the site is restored. The job passes for one that was submitted since, and gets a newer tree. In the control the clock is right. It needs faketime.
. e2e/bugs/slurm/common.bash
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
site
SWEEP=1h slurm
back_up catalog-0 store-0
skew=+5m && control && skew=+0
id=$(ada faketime -f $skew sbatch --parsable --output=%A.log --open-mode=append --wrap "cat $AT/version >>seen; [ -e again ] || sleep 100") || broken sbatch
must within 60 test -s "$OUT/seen"
must as 0 scontrol requeuehold "$id"
must within 60 in_state "$id" PENDING
touch "$OUT/again"
version 2

each wipe worker-0 worker-1 # The job's next run is on other machines.
restore catalog-0 store-0
each start catalog-0 store-0 worker-0 worker-1
[ "$(LIMIT=90 seen 1)" = 2 ] || broken "no job starts"
must as 0 scontrol release "$id"
as 0 scontrol update "job=$id" starttime=now
must within 100 over "$id"
! grep -qx 2 "$OUT/seen" || bug "one job read version 1 in its first run, and 2 in its second"
held "the job got no second tree: $(log "$id" | tail -n 1)"
