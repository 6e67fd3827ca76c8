#!/bin/bash
# Six stores of dec6a904, which was never released, are upgraded. It placed the blocks of files over 256 KiB in other groups,
# so they must be indexed again, and moved. The control restarts the same program.
#   FARSNAP_DEC6A904=PATH   that commit, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
control || FARSNAP=${FARSNAP_DEC6A904:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive dec6a904 | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build dec6a904"
btrfs_source 1G
fill "$DATA/evacuated" 8 5M && sums "$DATA/evacuated" >"$W/sums"
describe "hold_budget = '1 MB'
[source.btrfs]
subvolume = '$DATA'"
for m in {1..6}; do machine "$m" 1; done
deploy
must settle 6 at cat
must mount_at job w0 --pin job
rm "$DATA"/evacuated/*
must at source snapshot --wait >/dev/null
must within 90 released 1 at source

FARSNAP=$TESTED
for m in source cat m{1..6}-d1 w0 w1; do kill "$(cat "$W/pid/$m")" && must within 20 gone "$(cat "$W/pid/$m")"; done
for m in source cat m{1..6}-d1 w0 w1; do
	case $m in source) verb=source ;; w?) verb=agent ;; *) verb=node ;; esac
	background "$FARSNAP" $verb --config "$W/deployment/machines/$m/farsnap.toml" >>"$W/log/$m.log" 2>&1 </dev/null
	echo $! >"$W/pid/$m"
	disown
done
must settle 6 at cat
n=$(good "$W/job/evacuated" "$W/sums" 60)
[ "$n" = 8 ] || bug "$n of 8 evacuated files read after the upgrade: $(head -n 1 "$W/errors")"
held "all evacuated files read"
