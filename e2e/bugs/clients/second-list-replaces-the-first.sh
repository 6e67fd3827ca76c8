#!/bin/bash
# `warm --from train.txt --from val.txt` reads only the last list, and exits 0 with the other's files cold. So does
# `warm env --from "$LIST"` with that variable unset. Breaks WARM1, WARM6.
. "$(dirname "$0")/../lib.sh"
btrfs_source
for name in train val env; do head -c 100000 /dev/urandom >"$DATA/$name" && echo $name >"$W/$name.txt"; done
cat "$W/train.txt" "$W/val.txt" >"$W/both.txt"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1

wrong=
# expect FILES ARGUMENT...: a refusal of the command line is a right answer too, but not in the control.
expect() {
	on worker-0 warm --json "${@:2}" >"$W/warm"
	case $? in
	0) [ "$(jq .files "$W/warm")" = "$1" ] || wrong+="warm ${*:2} succeeded with $(jq .files "$W/warm") of $1 files; " ;;
	2) ! control || broken "warm ${*:2} was refused" ;;
	*) broken "warm ${*:2} failed" ;;
	esac
}
lists=(--from "$W/train.txt" --from "$W/val.txt") list=
! control || lists=(--from "$W/both.txt") list=$W/train.txt
expect 2 "${lists[@]}"
expect 2 env --from "$list"
[ -z "$wrong" ] || bug "$wrong"
held "each list was read, or the command refused"
