#!/bin/bash
# A path inside a view means that file, and a job whose inputs weren't warmed is told so (WARM5, SLURM8). In the tree's directory vision, a user submits
# a job with --farsnap-warm=data. The sweep warms the data at the tree's top, and starts the job on cold input without a word.
# With --farsnap-warm=. it would warm the whole tree. The control gives the path in full.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir -p "$DATA/data" "$DATA/vision/data"
head -c 8M /dev/urandom >"$DATA/data/other"
head -c 1M /dev/urandom >"$DATA/vision/data/input"
site
slurm
id=$(ada farsnap run --at "$AT" -- env -C "$AT/vision" sbatch --parsable --output="$OUT/%A.log" --hold \
	--farsnap-warm="$(control && echo "$AT/vision/")data" --wrap 'ls data' 2>"$W/said") || {
	grep -q -e --farsnap-warm "$W/said" && ! control && held "it is refused: $(head -n 1 "$W/said")"
	broken "$(cat "$W/said")"
}
must within 40 in_state "$id" COMPLETED
missing() { on worker-0 estimate --json "/$1" | jq .missing_bytes; }
[ "$(missing vision/data)" = 0 ] || said "$id" farsnap-warm ||
	bug "the job started with $(missing vision/data) bytes of its input cold, and wasn't told; the 8 MiB of another directory lack $(missing data)"
held "the job's input was warmed"
