#!/bin/bash
# When a job ends, even by a kill, the next job with its DIR starts with its files. Here four `srun`s follow each other, on two nodes in turn.
# Each counts one up and dies of SIGSEGV. DIR has 30,000 small files, as a Python environment does. In the control each exits with 1.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
step() { ada srun --nodelist="worker-$1" --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=400MiB sh -c "cd \$AT/p; $2"; }
must step 0 'mkdir env; seq -f env/module-%g.py 30000 | xargs touch; echo 0 >count'
must within 60 idle
for node in 0 1 0 1; do
	step $node "n=\$(cat count); echo \$n >>\$OUT/seen; echo \$((n + 1)) >count; $(control && echo 'exit 1' || echo 'kill -SEGV $$')"
done 2>"$W/said"
must within 60 idle
[ "$(wc -l <"$OUT/seen")" = 4 ] || broken "not all four ran: $(cat "$W/said")"
[ "$(cat "$KEPT/p/count")" = 4 ] || bug "four jobs in a row each added one; they found $(xargs <"$OUT/seen"), and DIR has $(cat "$KEPT/p/count")"
held "each job found the last one's count"
