#!/bin/bash
# Slurm has proctrack/cgroup, and the file system of DIR stalls while a job starts. The job fails, and its cgroup stays on the node. In the control there is no stall.
# Promise: the plug-in leaves nothing of a job that has ended.
# Cause: findPlace in slurm/place.go starts its process in the cgroup of the job, and lacks the leaveJobsCgroups of the watcher.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
disk "$W/home" 32M && chown $ADA "$W/home"
KEPT=$W/home/trial

# Slurm gets a cgroup of the script's own for its root.
mkdir -p "$W/freezer" "$W/cgroup/freezer" "$W/slurm"/worker-{0,1}
must mount -t cgroup -o freezer cgroup "$W/freezer"
own=$W/freezer/${W##*/}
must mkdir "$own"
on_exit 'for id in $(find "$own" -name cgroup.procs -exec cat {} +); do kill -9 "$id"; done; within 20 find "$own" -depth -type d -delete'
must mount --bind "$own" "$W/cgroup/freezer"
printf 'CgroupPlugin=cgroup/v1\nCgroupMountpoint=%s\n' "$W/cgroup" | tee "$W/slurm"/worker-{0,1}/cgroup.conf >/dev/null
PROCTRACK=cgroup ATTACH="--start-timeout 12s" slurm

must job 'echo 1 >p/epoch' --pin trial
on_exit "fsfreeze -u $W/home"
control || must fsfreeze -f "$W/home"
id=$(submit -w worker-0 --no-requeue --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB true)
must within 60 over "$id"
control || must fsfreeze -u "$W/home"
within 5 idle || bug "after the stall, worker-0 is $(as 0 sinfo -h -n worker-0 -o '%T (%E)')"
left() { find "$own" -type d -name 'job_*' -printf '%P\n'; }
none_left() { [ -z "$(left)" ]; }
within 10 none_left || bug "the job has ended, and these cgroups stay: $(left | xargs)"
held "the node is idle, and the job's cgroups are gone"
