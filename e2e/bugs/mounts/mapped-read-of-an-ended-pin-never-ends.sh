#!/bin/bash
# A job's pin is ended, and its snapshot goes. The job then touches a mapping of a file that has changed, while it catches a
# signal every 10 ms, as any Go program does. It never gets SIGBUS, and asks the stores again for ever. Breaks PIN10.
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
must on worker-0 unpin job >/dev/null
within 30 released 1 || broken "the hold stays"
period=0.01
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
