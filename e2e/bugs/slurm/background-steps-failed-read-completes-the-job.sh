#!/bin/bash
# A failed read, even an ignored one, fails its Slurm job (SLURM6). Here a script starts a data server as a step
# in the background. That loses a file to a broken hold, ignores the error, and serves nothing. The script writes its result and ends.
# The job is COMPLETED, and one that depends on its success runs. In the control the script goes on for five more seconds.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 1M /dev/urandom >"$DATA/weights"
site
slurm
cat >"$OUT/job.sh" <<'END'
#!/bin/sh
mkfifo served
srun -n1 sh -c 'touch ready; until [ -e go ]; do sleep 0.1; done; cat $AT/weights >served 2>/dev/null; sleep 60' &
wc -c <served >count
sleep "$1"
END
id=$(ada sbatch --parsable --output=%A.log job.sh "$(control && echo 5 || echo 0)") || broken "sbatch failed"
next=$(submit --dependency="afterok:$id" 'cp count published')
must within 40 test -e "$OUT/ready"
rm "$DATA/weights"
must snap >/dev/null
must on source holds break 1 >/dev/null
touch "$OUT/go"
must within 40 over "$id"
[ "$(cat "$OUT/count")" != 1048576 ] || broken "the read didn't fail"
within 5 over "$next"
! in_state "$id" COMPLETED && [ ! -e "$OUT/published" ] ||
	bug "the job got 0 of 1048576 bytes, and is $(state "$id"); the one that needs its success is $(state "$next")"
held "the job is $(state "$id")"
