#!/bin/bash
# With the link cut, a job maps a cold file with MAP_POPULATE, or locks its mapping, as loaders of models do. The kernel repeats the failed
# read for ever, so `--read-timeout` never ends the wait. Breaks MOUNT7, SLURM11.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA" 1 1000
up --source "btrfs:$DATA" --workers 1
must view job 0 --read-timeout 500ms
must test -s "$W/job/f0"
must lab link cut

ulimit -c 0
program='
import mmap, os, sys
flags = mmap.MAP_SHARED | (mmap.MAP_POPULATE if sys.argv[2] == "populate" else 0)
mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, flags, mmap.PROT_READ)[0]'
{ timeout 30 python3 -c "$program" "$W/job/f0" "$(control || echo populate)"; } 2>/dev/null
case $? in
135 | 137) held "the job was ended by a signal" ;;
124) bug "with a timeout of 500 ms, the job still waited after 30 s" ;;
*) broken "the job ended in another way" ;;
esac
