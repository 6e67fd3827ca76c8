#!/bin/bash
# `init` is given one store more than limits.md allows, which says that such input is refused with a message. It writes
# every config without a word, and the last store can never enrol. The control is at the limit.
# Cause: description.checkNodes in internal/admin/deploy/check.go counts the stores, but never compares them with wire.MaxStores.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/health.bash"
limit=$(sed -n 's/^| Stores[^|]*| *\([0-9][0-9,]*\).*/\1/p' docs/limits.md | head -n 1 | tr -d ,)
[ -n "$limit" ] || broken "docs/limits.md has no row for stores"
stores=$((limit + 1))
! control || stores=$limit
{
	printf '[source]\naddress = "source.example"\n[source.btrfs]\nsubvolume = "/tank/data"\n[destination]\nlook_ahead = false\n'
	printf '[[worker]]\nname = "worker"\n[[node]]\nname = "catalog"\naddress = "catalog.example"\ncatalog = true\n'
	for i in $(seq "$stores"); do printf '[[node]]\nname = "s%d"\naddress = "s%d.example"\nstore = "1 TB"\n' "$i" "$i"; done
} >"$W/sites.toml"
"$FARSNAP" init "$W/sites.toml" --dir "$W/deployment" >/dev/null 2>"$W/said"
status=$?
if control; then
	[ $status = 0 ] || broken "$(tail -n 1 "$W/said")"
	held "init accepted $stores stores, which is the limit"
fi
[ $status != 0 ] || grep -qi stores "$W/said" || bug "init accepted $stores stores without a word, and the limit is $limit"
held "init said: $(tail -n 1 "$W/said")"
