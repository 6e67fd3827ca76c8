#!/bin/bash
# One `keep` takes 100,000 paths, of 3 MiB when compressed, and a user may have 12,000 rules. A user gives it 10,000 paths
# of 90 bytes as arguments, as a shell's glob does. It is refused, with a limit that no manual has. The control gives them in two calls.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/many.bash"
btrfs_source 1G
mapfile -t paths < <(empty_files projects/vision/datasets/imagenet-21k/webdataset/2026-11-30/train/resized-256 10000)
up --source "btrfs:$DATA" --workers 1 --rtt 2ms
must on worker-0 pin job >/dev/null
if control; then
	must as 1001 worker-0 keep "${paths[@]:0:5000}" >/dev/null
	paths=("${paths[@]:5000}")
fi
as 1001 worker-0 keep "${paths[@]}" >/dev/null 2>"$W/said" || bug "${#paths[@]} paths were refused: $(tail -n 1 "$W/said")"
held "the user has $(as 1001 worker-0 keep --list --json | jq '.rules | length') rules"
