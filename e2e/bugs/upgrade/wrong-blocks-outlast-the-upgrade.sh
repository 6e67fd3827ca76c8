#!/bin/bash
# Release d25255d follows squashfs images, and gives a changed file its old stub, so the stores have wrong bytes for it. After
# the upgrade, jobs go on reading those until somebody runs `verify --contents`. The link is cut at first, and the stores
# restart meanwhile. In the control the file gets a new mtime, so no block is wrong.
#   FARSNAP_OLD=PATH   the earlier release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
copies_source
image() {
	echo "rate = $1" >"$DATA/settings" && echo "$1" >"$DATA/version"
	control || touch -d 2020-01-01 "$DATA/settings"
	must mksquashfs "$DATA" "$W/$1.img" -quiet -no-progress -processors 1
	mkdir "$COPIES/$1" && must mount -o loop,ro "$W/$1.img" "$COPIES/$1"
}
stores_are() { [ "$(on catalog-0 status --json | jq -r '[.nodes[] | select(.role == "store") | .state] | unique[]')" = "$1" ]; }
crossed() { lab link stats | jq '[.. | numbers] | add'; }
passes() { cat "$LAB"/logs/store-*.log | grep -c 'rechecked the blocks'; }
head -c 32M /dev/urandom >"$DATA/large"
image 1
small_up --source "directory:$COPIES/*"
must on worker-0 warm / >/dev/null
sleep 1.1
image 2
must try_snap
must test "$(newest settings)" = "rate = $(control && echo 2 || echo 1)"

for who in worker-0 destination source; do must lab kill $who; done
FARSNAP=$NEW
state_keeping "$LAB/source.toml"
told=$(on store-0 doctor 2>&1 | grep -c 'yet to be rechecked')
must lab link cut
must lab start all
within 30 stores_are rechecking || bug "no store is rechecking, and a job reads '$(newest settings)'"
must lab kill destination
must lab start destination
before=$(crossed)
must lab link heal
within 60 stores_are serving || bug "the recheck doesn't end: $(problems catalog-0)"
bytes=$(($(crossed) - before))

for store in store-0 store-1; do # Each must have the right bytes by itself.
	must lab kill $store && must lab kill worker-0 && must lab start worker-0
	got=$(newest settings)
	[ "$got" = "rate = 2" ] || bug "image 2 has 'rate = 2', and without $store a job read '$got'"
	must lab start $store
done
must within 60 stores_are serving
count=$(passes)
must lab kill destination
must lab start destination
must within 60 stores_are serving
[ "$(passes)" = "$count" ] || bug "a restart began the recheck again"
# That includes all else that the sites say as they connect.
[ "$bytes" -lt $((4 << 20)) ] || bug "$bytes bytes crossed the link, for 32 MiB"
[ "$told" = 1 ] && ! on store-0 doctor 2>&1 | grep -q 'yet to be rechecked' || bug "doctor doesn't say when a recheck is due"
held "the stores rechecked by themselves, once, and $bytes bytes crossed the link"
