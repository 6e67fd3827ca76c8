#!/bin/bash
# A site moves to a new `directory` source by `takeover`, and is retired at the old one. A catalog node that starts on its old config calls
# the old one once more, and carries the retirement back: the new source retires the site too, and releases a pinned snapshot.
# Breaks HOLD2, PIN1, B12. In the control the site isn't retired at the old source.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1000
small_up --source "directory:$COPIES/*"
refuses() { [[ $(problems "$1") == *"has stopped"* ]]; }
call() { lab kill catalog-0 && sed -i "s/^source = .*/source = '$1'/" "$LAB/catalog-0.toml" && must lab start catalog-0; }
new=$(sed -n "s/^source = '\(.*\)'/\1/p" "$LAB/catalog-0.toml")
old=$(jq -r '.state | "\(.Host):\(.FirstPort + 100)"' "$LAB/lab.json")

# The old source moves to another address, and the new one has its own source.dir and copies.
lab kill source
must mv "$LAB/data/source" "$W/old-state"
sed -e "s|$LAB/data/source|$W/old-state|" -e "s/^listen = .*/listen = '$old'/" -e '/^\[status\]/,$d' "$LAB/source.toml" >"$LAB/old.toml"
start_b old source
sed -i "s|$COPIES|$W/new-copies|" "$LAB/source.toml"
COPIES=$W/new-copies
mkdir "$COPIES"
fill "$DATA/f" && publish 1001
with_hold_commands
within 60 refuses source || broken "the site doesn't call the new source"
must on source takeover destination >/dev/null
must snap >/dev/null
must view job 0 --pin job
fill "$DATA/f" && publish 1002
must snap >/dev/null
control || must on old holds retire destination >/dev/null

call "$old"
within 60 eval '[[ $(problems catalog-0) =~ has.stopped|was.retired ]]' || broken "the site doesn't call the old source"
sleep 3
call "$new"
within 15 eval '[ ! -e "$W/marks/1001" ]'
prune
reads "$W/job/f" "$W/truth/1001/f" || bug "the pinned job's read gave: $WHY; the new source says: $(problems)"
[[ $(problems) != *retired* ]] || bug "the new source says: $(problems)"
held "the job read its file"
