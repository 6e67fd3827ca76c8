#!/bin/bash
# A site has four machines of two stores, with hydrated and evacuated files. The operator then names two racks, one of them in two
# spellings, and kills and restarts the stores in turn. That rack is lost as soon as `status` says that all is well, with the source down.
# The control loses none.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
btrfs_source 1G
for dir in evacuated hydrated; do fill "$DATA/$dir" 100 64K && sums "$DATA/$dir" >"$W/$dir"; done
describe "hold_budget = '1 MB'
[source.btrfs]
subvolume = '$DATA'"
for m in 1 2 3 4; do machine $m 2; done
deploy
must settle 8 at cat
must mount_at job w0 --pin job
must at w1 warm --pin job hydrated >/dev/null 2>&1
fill "$DATA/evacuated" 100 64K
must at source snapshot --wait >/dev/null
must within 90 released 1 at source
must settle 8 at cat

crash() { kill -9 "$(cat "$W/pid/$1")" && must within 20 gone "$(cat "$W/pid/$1")"; }
well() { at cat status --json 2>/dev/null | jq '.problems == [] and ([.nodes[] | select(.state == "serving")] | length) == 8' | grep -qx true; }

racks=([1]=b4 B4 c1 c1)
for store in m{1..4}-d{1,2}; do
	config=$W/deployment/machines/$store/farsnap.toml
	crash "$store"
	must sed -i "/^\[node\]/a rack = '${racks[${store:1:1}]}'" "$config"
	must grep -q '^rack' "$config"
	background "$FARSNAP" node --config "$config" >>"$W/log/$store.log" 2>&1 </dev/null
	echo $! >"$W/pid/$store"
	disown
	sleep 1
done
within 120 well || bug "after the restarts, status has: $(at cat status --json | jq -r '.problems[].what')"

crash source
control || for store in m{1,2}-d{1,2}; do crash "$store"; done
for dir in evacuated hydrated; do
	n=$(good "$W/job/$dir" "$W/$dir" 60)
	[ "$n" = 100 ] || bug "with a rack lost, $n of 100 $dir files read"
done
held "the copies moved to the other rack"
