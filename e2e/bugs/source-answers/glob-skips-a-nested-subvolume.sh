#!/bin/bash
# A shell's glob ignores the error of a nested subvolume, so a job reads half of its files and exits with 0. The control's is a plain directory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir "$DATA/a"
if control; then mkdir "$DATA/b"; else must btrfs -q subvolume create "$DATA/b"; fi
echo line | tee "$DATA"/{a,b}/file >/dev/null
small_up --source "btrfs:$DATA"
job() { on worker-0 run --at "$W/at" -- sh -c "cd $W/at && $1" 2>"$W/said"; }
job 'ls -l . a/*' >/dev/null || bug "a job that only lists the parent fails: $(cat "$W/said")"
for script in 'cat ./*/*' 'for d in a b; do [ ! -e $d/file ] || cat $d/file; done'; do
	if got=$(job "$script"); then
		[ "$(wc -l <<<"$got")" = 2 ] || bug "'$script' read one file of two, and exited with 0"
	else
		! control && grep -q 'nested subvolume' "$W/said" || bug "'$script' failed with: $(cat "$W/said")"
	fi
done
held "no job succeeded with a part of its files"
