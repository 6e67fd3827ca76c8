#!/bin/bash
# `pin` and `run` are each given --subtree twice. Both succeed, and take only the last. The control names the parent, once.
# Cause: the flag is a plain string in cmd/farsnap/pin.go and mount.go, so a second value replaces the first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
btrfs_source 300M
mkdir -p "$DATA"/team/{conda,images}
touch "$DATA/team/conda/first" "$DATA/team/images/second"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
flags=(--subtree team/conda --subtree team/images)
! control || flags=(--subtree team)
# shows FLAGS: prints the files that a job sees.
shows() { on worker-0 run --at "$W/at" "$@" -- find "$W/at" -type f -printf '%f\n' >"$W/found" 2>>"$W/said" && sort "$W/found" | xargs; }
dropped=
# judge VERB FILES: an error, or a word about the dropped directory, is fair.
judge() {
	! control || [ "$2" = "first second" ] || broken "$1 showed: $2"
	[ "$2" = "first second" ] || [ "$2" = refused ] || grep -q team/conda "$W/said" || dropped+=" $1"
}
judge pin "$(on worker-0 pin job "${flags[@]}" >/dev/null 2>"$W/said" && shows --pin job || echo refused)"
: >"$W/said"
judge run "$(shows "${flags[@]}" || echo refused)"
[ -z "$dropped" ] || bug "these exited with 0, and silently dropped a subtree:$dropped"
held "no subtree was silently dropped"
