#!/bin/bash
# `sbatch`, `salloc` and `srun` are given --farsnap-subtree twice, on the command line or on #SBATCH lines. They succeed,
# and take only the last. The control gives one value twice.
# Cause: take_flag in deploy/slurm/farsnap.c overwrites the variable.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA"/{a,b} && touch "$DATA/a/first" "$DATA/b/second"
site
slurm
other=$(control && echo a || echo b)
job='find $AT -type f -printf "%f\n"'
printf '#!/bin/sh\n#SBATCH --farsnap-subtree=a\n%s\n' "$job" >"$OUT/once"
printf '#!/bin/sh\n#SBATCH --farsnap-subtree=a\n#SBATCH --farsnap-subtree %s\n%s\n' "$other" "$job" >"$OUT/twice"
wanted=$(control && echo first || echo first second)
# try COMMAND...: its job must see the files of both subtrees.
try() {
	local said
	said=$(ada "$@" 2>"$W/said") || broken "$*: $(cat "$W/said")"
	[ "$1" != sbatch ] || said=$(log "$said")
	[ "$(sort <<<"$said" | xargs)" = "$wanted" ] || bug "$* dropped a subtree, and showed: $said"
}
batch=(sbatch --parsable --wait --output=%A.log)
try srun --farsnap-subtree=a --farsnap-subtree "$other" sh -c "$job"
try salloc --farsnap-subtree a --farsnap-subtree="$other" srun sh -c "$job"
try "${batch[@]}" --farsnap-subtree=a --farsnap-subtree="$other" --wrap "$job"
try "${batch[@]}" twice
if ada sbatch --farsnap-pin=a --farsnap-pin="$other" --wrap true >"$W/said" 2>&1; then
	control || bug "sbatch dropped a pin's name"
else
	! control && grep -q 'got "a" and "b"' "$W/said" || broken "two pins: $(cat "$W/said")"
fi

id=$(ada sbatch --parsable --wait --output=%A.log --farsnap-subtree=b once 2>"$W/said") || bug "the command line can't override a script: $(cat "$W/said")"
[ "$(log "$id")" = second ] || bug "the command line's subtree showed: $(log "$id")"
control || grep -q "in place of the script's" "$W/said" || bug "the script's subtree was dropped silently"
held "no subtree was dropped silently"
