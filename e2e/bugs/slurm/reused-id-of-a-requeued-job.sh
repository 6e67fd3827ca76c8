#!/bin/bash
# Slurm's controller loses its state before the sweep has seen a job end. A job from a login node without the plug-in gets the same id, and is
# requeued before it has had a view. It joins the earlier job's pin, and reads the old tree. Breaks SLURM1. In the control the state stays.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo v1 >"$DATA/version"
site
ATTACH="--start-timeout 5s" CRED_EXPIRE=5 SWEEP=1h slurm
mkdir "$W/login" && must cp "$W/slurm/worker-0/slurm.conf" "$W/login"
# once NAME [COMMAND]: a job from a login node without the plug-in writes the version to $OUT/NAME. The command runs once it is submitted.
once() {
	must ada env SLURM_CONF="$W/login/slurm.conf" sbatch --wrap "cat $AT/version >$1" >/dev/null
	"${@:2}"
	within 90 test -s "$OUT/$1" || broken "the $1 job didn't run"
	within 30 idle || broken "the $1 job didn't end"
}
once first
echo v2 >"$DATA/version" && must snap >/dev/null
sleep 8 # The nodes forget the job's credential.
controller=$(cat "$W/slurm/slurmctld.pid")
kill "$controller" && within 20 test ! -e "/proc/$controller/exe" || broken "stop slurmctld"
control || rm -rf "$W/slurm/state"
daemon slurmctld slurmctld -D
within 40 idle || broken "Slurm's nodes aren't idle"
requeued() { as 0 squeue -h -O RestartCnt | grep -q '^[1-9]'; }
end_outage() {
	within 60 requeued || broken "the job wasn't requeued"
	must lab resume catalog-0
}
must lab pause catalog-0
once second end_outage
[ "$(cat "$OUT/second")" = v2 ] || bug "with v2 applied, a new job read $(cat "$OUT/second")"
held "the new job read v2"
