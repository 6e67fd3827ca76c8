#!/bin/bash
# Under job_container/tmpfs, a step's tasks see the job's tree, but its --task-epilog sees what the node has at that path:
# nothing, or as here the operator's own `mount` of another snapshot. Breaks SLURM1.
. "$(dirname "$0")/common.bash"
export TMPDIR=/var/tmp # A job's container has a /tmp and a /dev/shm of its own.
. "$(dirname "$0")/../lib.sh"
must mount -t tmpfs shm /dev/shm
btrfs_source
echo v1 >"$DATA/version"
site
slurm $'PrologFlags=Contain\nJobContainerType=job_container/tmpfs'
must on worker-0 mount "$AT" >/dev/null
control || { echo v2 >"$DATA/version" && must snap >/dev/null; }
for hook in prolog epilog; do printf '#!/bin/sh\ncat %s >%s 2>&1\n' "$AT/version" "$OUT/$hook.log" | install /dev/stdin "$OUT/$hook"; done
task=$(ada srun -w worker-0 --task-prolog="$OUT/prolog" --task-epilog="$OUT/epilog" cat "$AT/version") || broken "srun"
got="the task's prolog read $(log prolog), the task $task, and its epilog $(log epilog)"
[ "$(log prolog) $(log epilog)" = "$task $task" ] || bug "$got"
held "$got"
