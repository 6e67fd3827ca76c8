#!/bin/bash
# A source of c593eaaa has no second place, and has retired a site, which it noted beside its config. The upgrade must refuse it until
# it has a place, and then move that note there. Otherwise a loss of source.dir has the site served again. Breaks HOLD14.
# In the control source.dir stays.
#   FARSNAP_OLD=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*"
must lab kill catalog-0
must on source holds retire destination >/dev/null
must test -e "$LAB/source.toml.destinations.json"

must lab kill all
FARSNAP=$NEW
state_keeping "$LAB/source.toml"
! lab start source 2>/dev/null || bug "the source started with no second place"
must sed -i "/^\[source\]/a $SOURCE_KEYS" "$LAB/source.toml"
must lab start source
none_beside() { ! compgen -G "$LAB/source.toml.*" >/dev/null; }
within 20 none_beside || bug "files stay beside the config"

control || must lab wipe source
fill "$DATA/later" && publish 1002
must lab start all
answered() { head_is 2 || [[ $(problems catalog-0) == *"was retired"* ]]; }
within 60 answered || broken "the site was neither served nor refused"
! head_is 2 || bug "the retired site got snapshot $(head_number)"
held "the retirement moved to the second place"
