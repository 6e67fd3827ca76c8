#!/bin/bash
# No Slurm job that has had a tree gets another (SLURM10, SLURM2). The catalog node and the store are wiped while the sweep renews ten times a second, with a
# half-run array and a requeued job waiting. Each then reads its first tree or is refused. In the control the nodes only restart, and both must run.
#   AGENTS=lost   the workers are wiped too
#   SWEEP=20s     the sweep is unlikely to be renewing at the wipe
. e2e/bugs/slurm/common.bash
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
site
SWEEP=${SWEEP:-100ms} slurm
array=$(submit --hold --array=1-2 "cat $AT/version >>array") || broken sbatch
must as 0 scontrol release "${array}_1"
rerun=$(submit "cat $AT/version >>rerun; [ -e again ] || sleep 100") || broken sbatch
must within 60 test -s "$OUT/array" -a -s "$OUT/rerun"
must as 0 scontrol requeuehold "$rerun"
must within 60 in_state "$rerun" PENDING
touch "$OUT/again"
version 2

lost=(catalog-0 store-0)
[ "${AGENTS:-}" != lost ] || lost+=(worker-0 worker-1)
if control; then each kill "${lost[@]}"; else each wipe "${lost[@]}"; fi
each start "${lost[@]}"
[ "$(LIMIT=90 seen 1)" = 2 ] || broken "no job starts"
must as 0 scontrol release "${array}_2" "$rerun"
as 0 scontrol update "job=$rerun" starttime=now
must within 100 over "$array"
must within 100 over "$rerun"
read_by() { paste -sd' ' "$OUT/$1"; }
result="the array read '$(read_by array)', and the requeued job '$(read_by rerun)'"
! grep -qvx 1 "$OUT/array" "$OUT/rerun" || bug "$result"
! control || [ "$(read_by array) $(read_by rerun)" = "1 1 1 1" ] || bug "after a mere restart $result"
held "$result"
