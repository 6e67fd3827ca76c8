#!/bin/bash
# Shows no known bug. Under c593eaaa all of nine stores vote. After the upgrade five do, and the pins must then outlast
# the catalog node's disk with only three stores up. The source must name every pin, also after its restart. The control wipes nothing.
#   FARSNAP_OLD=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
NEW=$FARSNAP FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
up --source synthetic:1000 --catalogs 1 --stores 9 --workers 0
for i in $(seq 130); do must on catalog-0 pin "job-$i" >/dev/null; done
must on catalog-0 unpin job-1 >/dev/null
pins() { on catalog-0 pins --json | jq -c '[.[] | select(.name | startswith("job-")) | [.id, .name, .snapshot.uuid, .unclaimed // false]] | sort'; }
before=$(pins)

lab kill all
FARSNAP=$NEW
must lab start all
witnesses() { on catalog-0 status --json | jq -r '.nodes[] | select(.witness) | .name'; }
five() { [ "$(witnesses | wc -l)" = 5 ]; }
within 120 five || bug "the witnesses are: $(witnesses | xargs)"
must on catalog-0 pin later >/dev/null
three=$(witnesses | head -n 3)

lab kill destination
lab kill source
control || must lab wipe catalog-0
for who in source catalog-0 $three; do must lab start "$who"; done
[ "$(pins)" = "$before" ] || bug "the pins have changed"
on catalog-0 pin new >/dev/null || bug "no new name starts with three witnesses up"
named() { on source holds --json | jq -e '[.[].pins[].job | select(startswith("job-"))] | length == 129 and all(. != "job-1")' >/dev/null; }
within 120 named || bug "the source doesn't name every pin"
held "the pins outlasted the upgrade and the catalog node's disk"
