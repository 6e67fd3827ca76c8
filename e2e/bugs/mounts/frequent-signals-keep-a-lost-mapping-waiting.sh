#!/bin/bash
# A job's hold is broken. It then touches a mapping of a file that has changed, while it catches a signal every 2 ms,
# as under a profiler. It never gets SIGBUS, and asks the stores again for ever. docs/failures.md promises an error.
#   CONTROL=1   the job gets no signals
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA" 1 100K
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --workers 1 --rtt 60ms
must view job 0 --pin job
must stat "$W/job/f1" >/dev/null
fill "$DATA" 1 100K
must snap >/dev/null
must on source holds break 1 >/dev/null
period=0.002
if control; then period=0; fi
{ timeout -s KILL 30 python3 - "$W/job/f1" $period; } 2>/dev/null <<'END'
import mmap, signal, sys
file = open(sys.argv[1], 'rb')
mapped = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, float(sys.argv[2]), float(sys.argv[2]))
mapped[0]
END
case $? in
135) held "the job got SIGBUS" ;;
137) bug "after 30 s the job still waits for a file that is gone" ;;
*) broken "the job didn't touch its mapping" ;;
esac
