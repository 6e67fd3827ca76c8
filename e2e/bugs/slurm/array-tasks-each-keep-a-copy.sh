#!/bin/bash
# Eight tasks of an array run on one node, and map one file of their pin, as aligners do with an index. Each keeps its own copy in
# memory, where d25255d keeps one. In the control they are the tasks of one step.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 32M /dev/urandom >"$DATA/index"
site
slurm
cat >"$OUT/task.py" <<'END'
import glob, mmap, os, re, sys, time
def meet(name, text=''):
    with open(f'{name}-{os.getpid()}', 'w') as mark:
        mark.write(text)
    while len(glob.glob(name + '-*')) < 8:
        time.sleep(.1)
with open(sys.argv[1], 'rb') as file:
    index = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
sum(index[at] for at in range(0, len(index), 4096))
meet('mapped')
meet('share', re.search(r'/index\n.*?\nPss: *(\d+)', open('/proc/self/smaps').read(), re.S)[1] + '\n')
END
if control; then
	job=$(submit -w worker-0 -n8 "srun python3 task.py $AT/index") || broken "submit"
else
	job=$(submit -w worker-0 --array=1-8 "python3 task.py $AT/index") || broken "submit"
fi
within 100 over "$job" || broken "the job didn't end"
[ "$(cat "$OUT"/share-* | wc -l)" = 8 ] || broken "not all tasks ran: $(log "$job" | head -n 3)"
used=$(awk '{ sum += $1 } END { print int(sum / 1024) }' "$OUT"/share-*)
[ "$used" -le 64 ] || bug "8 tasks keep $used MiB in memory for one file of 32 MiB"
held "8 tasks keep $used MiB in memory for one file of 32 MiB"
