#!/bin/bash
# node.dir is the top of a disk that also has folders of the site, lists/ and reserve/. The first start of the node deletes
# their files, and `doctor` gives no warning. Breaks OPS10 and OPS11, in their intent.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
describe "$DATA" && node n1 11 "$BOTH"
theirs=$W/var/n1
! control || theirs=$W/var/other
paths=("$theirs/lists/train.txt" "$theirs/reserve/2025/results.csv")
for path in "${paths[@]}"; do mkdir -p "${path%/*}" && echo precious >"$path"; done
init && deploy source n1
decided() { gone "$(cat "$W/pid/n1")" || LIMIT=3 at n1 wait >/dev/null 2>&1; }
must within 30 decided
sleep 8
lost=$(for path in "${paths[@]}"; do grep -qsx precious "$path" || echo "${path#"$theirs"/}"; done | paste -sd' ')
[ -z "$lost" ] || bug "the node deleted files that it hadn't made: $lost"
held "the site's files stay"
