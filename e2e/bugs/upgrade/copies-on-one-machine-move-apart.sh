#!/bin/bash
# A site of c593eaaa has three machines of four stores, with hydrated and evacuated files. Its nodes are upgraded under a mount that
# the old agent made. One machine is lost as soon as `status` says that all is well, with the source down. The control loses none.
#   FARSNAP_OLD=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
btrfs_source 1G
for dir in evacuated hydrated cold; do fill "$DATA/$dir" 150 64K && sums "$DATA/$dir" >"$W/$dir"; done
describe "hold_budget = '1 MB'
[source.btrfs]
subvolume = '$DATA'"
for m in 1 2 3; do machine $m 4; done
deploy
must settle 12 at cat
must mount_at job w0 --pin job
must at w1 warm --pin job hydrated >/dev/null 2>&1
fill "$DATA/evacuated" 150 64K
must at source snapshot --wait >/dev/null
must within 90 released 1 at source
must settle 12 at cat

stop() { kill "$(cat "$W/pid/$1")" && must within 20 gone "$(cat "$W/pid/$1")"; }
# start VERB MACHINE
start() {
	background "$FARSNAP" "$1" --config "$W/deployment/machines/$2/farsnap.toml" >>"$W/log/$2.log" 2>&1 </dev/null
	echo $! >"$W/pid/$2"
	disown
}
reads() {
	n=$(good "$W/job/$1" "$W/$1" 60)
	[ "$n" = 150 ] || bug "$2, the mount read $n of 150 $1 files"
}
well() { at cat status --json >"$W/status" 2>/dev/null && jq '.problems == [] and ([.nodes[] | select(.state == "serving")] | length) == 12' "$W/status" | grep -qx true; }
sent() { at source status --json | jq '[.link.classes[].raw_bytes] | add // 0'; }

FARSNAP=$TESTED
at cat doctor | grep -q '12 stores are on 3 machines' || bug "doctor said: $(at cat doctor 2>&1)"
for m in source cat m{1..3}-d{1..4}; do stop "$m"; done
start source source
for m in cat m{1..3}-d{1..4}; do start node "$m"; done
stop w0 && start agent w0
stop w1 && start agent w1
within 120 well || bug "after the upgrade, status has: $(jq -r '.problems[].what' "$W/status")"
mending=$(sent)
reads cold "after the upgrade"
[ "$(sent)" -gt $((150 << 16)) ] || broken "the source doesn't count what it sends"
[ "$mending" -lt $((1 << 16)) ] || bug "$mending bytes crossed the link while the copies moved"

stop source
control || lose_machine 1
reads evacuated "with a machine lost"
reads hydrated "with a machine lost"
held "the copies moved apart, with $mending bytes on the link"
