#!/bin/bash
# Under proctrack/cgroup, which most sites use, a step's watcher starts in slurmstepd's cgroup, and is still there when Slurm removes
# that. Each job leaves its cgroups on the node. Breaks SLURM13. The control has no plug-in.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
site

# Slurm gets a cgroup of the script's own for its root.
mkdir -p "$W/freezer" "$W/cgroup/freezer" "$W/slurm"/worker-{0,1}
must mount -t cgroup -o freezer cgroup "$W/freezer"
own=$W/freezer/${W##*/}
must mkdir "$own"
on_exit 'for id in $(find "$own" -name cgroup.procs -exec cat {} +); do kill -9 "$id"; done; within 20 find "$own" -depth -type d -delete'
must mount --bind "$own" "$W/cgroup/freezer"
printf 'CgroupPlugin=cgroup/v1\nCgroupMountpoint=%s\n' "$W/cgroup" | tee "$W/slurm"/worker-{0,1}/cgroup.conf >/dev/null
lines=$'PrologFlags=Alloc\nProctrackType=proctrack/cgroup'
! control || lines+=$'\nPlugStackConfig=/dev/null'
slurm "$lines"

for _ in 1 2 3 4 5; do
	id=$(submit "grep freezer /proc/self/cgroup") || broken "submit a job"
	within 60 in_state "$id" COMPLETED || broken "the job said: $(log "$id")"
	said "$id" "job_$id/step_batch" || broken "the job had no cgroup: $(log "$id")"
done
left() { find "$own" -type d -name 'job_*' -printf '%P\n'; }
none_left() { [ -z "$(left)" ]; }
within 20 none_left || bug "five jobs have completed, and these cgroups stay: $(left | xargs)"
held "the jobs' cgroups are gone"
