#!/bin/bash
# e58bbfc4 labels blocks with the ids of pins. It has evacuated one, which has an heir, and is killed in the middle of evacuating
# another. After the upgrade all must read rightly, also once that model has ended, and the stores must keep nothing when all have.
#   FARSNAP_OLD=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive e58bbfc4 | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build e58bbfc4"
evacuated() { on catalog-0 status --json | jq '.stores.kept_bytes // 0'; }
labels() { find "$LAB/data/store-0" -name '*.keep' | wc -l; }
# pin_new_files NAME: pins a snapshot in which every file has changed.
pin_new_files() {
	fill "$DATA/in" 100 64K && sums "$DATA/in" >"$W/sums-$1"
	must snap >/dev/null
	must on worker-0 pin "$1" >/dev/null
}
reads() { view "$1" 0 --pin "$1" && [ "$(good "$W/$1/in" "$W/sums-$2" 60)" = 100 ] || bug "the pin $1 doesn't read after the upgrade"; }

btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --hold-budget 1MB
pin_new_files model
pin_new_files halfway
must within 60 released 2
must on worker-0 pin heir --like model >/dev/null
before=$(labels)
must lab pause store-1
fill "$DATA/in" 100 64K && must snap >/dev/null
must within 60 eval '[ "$(labels)" -gt "$before" ]'
! released 3 || broken "the evacuation wasn't interrupted"
daemons=(source catalog-0 store-0 store-1 worker-0)
for who in "${daemons[@]}"; do must lab kill "$who"; done

FARSNAP=$TESTED
for who in "${daemons[@]}"; do must lab start "$who"; done
within 90 released 3 || bug "the evacuation doesn't go on: $(on catalog-0 status)"
must on worker-0 unpin model >/dev/null
sleep 12 # The stores look for unneeded labels twice.
for pin in heir halfway; do on catalog-0 evict --pin $pin /in >/dev/null 2>&1; done # It spares evacuated data.
reads heir model
reads halfway halfway
for pin in heir halfway; do must on worker-0 unpin $pin >/dev/null; done
within 60 eval '[ "$(evacuated)" = 0 ]' || bug "the stores keep $(evacuated) bytes for no pin"
held "both pins read, and their room was freed"
