#!/bin/bash
# Paths as people type them are silently taken for others. Breaks WARM1, WARM5, WARM6, PIN4, PIN5, MOUNT3.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/runs/old" "$DATA/notes" "$W/work"
echo 1 | tee "$DATA/runs/old/log" "$DATA/runs/model" "$DATA/notes/a" >/dev/null
echo 12345 >"$DATA/notes/a "
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must on worker-0 pin part --subtree runs >/dev/null
id=$(on worker-0 pins --json | jq -r '.[0].id')

wrong=
# expect WHAT RESULT COMMAND...: a refusal is a right answer too, but not in the control.
expect() {
	local got
	got=$("${@:3}") || { ! control || broken "$1 failed"; return; }
	[ "$got" = "$2" ] || wrong+="$1 gave '$got', not '$2'; "
}
estimate() (set -o pipefail && on worker-0 estimate --json "${@:2}" | jq ".$1")
unpin() { on worker-0 unpin --id "$1" && on worker-0 pins --json | jq '[.[] | select(.name == "part")] | length'; }

glob='runs/*/' end='\n' top=(--pin part --subtree /) at='' typed=${id^^}
! control || glob='runs/*/log' end='\0' top=(--subtree /) at=$W/at typed=$id
expect "the files in '$glob'" 1 estimate files "$glob"
printf 'notes/a %b' "$end" >"$W/list"
expect "the bytes of a listed name that ends in a space" 6 estimate bytes --from "$W/list"
expect "the top under ${top[*]}" "notes runs" on worker-0 run --at "$W/at" "${top[@]}" -- sh -c "ls $W/at | xargs"
cd "$W/work" && touch own
expect "the working directory under --at '$at'" own on worker-0 run --at "$at" -- sh -c "ls | xargs"
expect "the pins left after unpin --id $typed" 0 unpin "$typed"
[ -z "$wrong" ] || bug "$wrong"
held "each was taken as typed, or refused"
