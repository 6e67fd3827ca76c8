#!/bin/bash
# A job's script makes out, which all may read, and lets bob write there with setfacl. The other node then runs mkdir -p out for its log. In the control it doesn't.
# Promise (writable.md): files keep "modes, ACLs", and a directory that both have made is closed only "to those whom either keeps out". Neither keeps bob out.
# Cause: the later mkdir wins, so the ACL is dropped, and close in layer/restyle.go then narrows by withheld, which takes any ACL to keep some users out.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
task='mkdir -p out; echo log >out/log'
! control || task='echo log >log'
echo "cd \$AT/p; $task" >"$OUT/task"
echo "cd \$AT/p; mkdir out; sleep 1; setfacl -m u:$BOB:rwx out; echo shared >out/result; sleep 1; srun -D \$OUT -N1 -w worker-1 sh -e task" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
must within 90 over "$id"
must in_state "$id" COMPLETED
chmod 755 "$KEPT"
as $BOB grep -qs shared "$KEPT/p/out/result" || bug "both nodes let bob read out, and DIR has: $(getfacl -cpn "$KEPT/p/out" | xargs)"
held "bob reads the result"
