#!/bin/bash
# A project's directory has a default ACL for bob. A job's script makes out there, runs a step, and closes out to others with chmod o-rx. The other node then runs
# mkdir -p out for its log. Both leave bob his line of the ACL, yet he can't read the result. In the control the other node leaves out alone.
# Promise (writable.md): files keep "modes, ACLs", and a directory that both have made is closed "to those whom either keeps out". Neither keeps bob out.
# Cause: narrowTo in layer/attributes.go compares the ACLs' bytes, which have the mode in them. So it takes the two for unlike, and leaves the group what all have.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA -m 775 "$DATA/p"
setfacl -dm u:$BOB:rwx "$DATA/p"
site
slurm
task='mkdir -p out; echo log >out/log'
! control || task='echo log >log'
echo "cd \$AT/p; $task" >"$OUT/task"
echo "cd \$AT/p; mkdir out; srun -D \$OUT true; chmod o-rx out; echo shared >out/result; sleep 1; srun -D \$OUT -N1 -w worker-1 sh -e task" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
must within 90 over "$id"
must in_state "$id" COMPLETED
chmod 755 "$KEPT"
as $BOB grep -qs shared "$KEPT/p/out/result" || bug "both nodes let bob read out, and DIR has: $(getfacl -cpnE "$KEPT/p/out" | grep -v default | xargs)"
held "bob reads the result, and out has $(stat -c %a "$KEPT/p/out")"
