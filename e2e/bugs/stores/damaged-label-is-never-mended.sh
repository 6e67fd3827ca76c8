#!/bin/bash
# One bit of a label flips, and its store is killed before its index has the label. The file then stays, even after its pin has ended.
# Each start has `status` report new damage and advise replacing the disk, and `verify` calls the store sound. Breaks true-status.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/in" 20 64K
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --hold-budget 100KB
must on worker-0 pin job >/dev/null
fill "$DATA/in" 20 64K
must snap >/dev/null
within 90 released 1 || broken "the pin wasn't evacuated"

must lab kill store-0
label=$(find "$LAB/data/store-0" -name '*.keep' | head -n 1)
[ -n "$label" ] || broken "store-0 has no label"
control || printf X | dd of="$label" bs=1 seek=5 conv=notrunc status=none
must on worker-0 unpin job >/dev/null
must lab start store-0
freed() { [ "$(report .stores.kept_bytes)" = 0 ] && settled; }
within 90 freed || broken "the evacuated data wasn't freed"

for _ in 1 2 3; do
	must on catalog-0 verify >"$W/verified"
	must stop store-0
	must lab start store-0
	must settle
	said=$(problems)
	[[ $said = *damage* ]] || held "after verify and a restart, status reports no damage"
done
bug "after three rounds of verify ($(grep store-0 "$W/verified" | xargs)) and a restart, status says: $said"
