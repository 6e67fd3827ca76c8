#!/bin/bash
# An ended name under slurm/ is forgotten after seven pin lifetimes, and a worker that asks for it then gets a newer tree.
# In the control the name is a user's own. Breaks PIN3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --pin-lifetime 3s
name=slurm/0/kestrel/7
! control || name=job-7
first=$(shown 0 --pin $name)
[ -n "$first" ] || broken "the first worker didn't start: $(cat "$W/said")"
must on worker-0 unpin $name >/dev/null
publish 2
joins() { late=$(shown 1 --pin $name) && [ -n "$late" ]; }
! within 60 joins || bug "the name had snapshot $first and was ended; a late worker got snapshot $late"
held "the name stayed ended: $(cat "$W/said")"
