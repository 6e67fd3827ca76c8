#!/bin/bash
# A pin that is --like another outlasts it, pins outlive a restore of the catalog nodes, and evict spares evacuated data.
# The catalog node is restored from just before a pin's evacuation, with the link down. The pin is copied and ended.
# The stores stop keeping the only copies of its files, and an evict loses them. The control only restarts the node.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
kept_bytes() { LIMIT=20 on catalog-0 status --json | jq .stores.kept_bytes; }
released() { on source holds --json | jq -e 'all(.number != 1)' >/dev/null; }
btrfs_source 1G
fill "$DATA/set" 10 1M
(cd "$DATA/set" && sha256sum -- *) >"$W/sums"
up --source "btrfs:$DATA" --hold-budget 500MB --stores 2 --catalogs 1 --workers 1 --rtt 2ms
must on worker-0 pin old --subtree set >/dev/null
fill "$DATA/set" 10 1M && must snap >/dev/null
must on source pause >/dev/null # So the source's restart takes no snapshot.
sleep 3
must lab pause catalog-0 && sleep 0.3 && must cp -a "$LAB/data/catalog-0" "$W/backup" && must lab resume catalog-0

must lab kill source
must sed -i "s/^ *hold_budget.*/hold_budget = '1 MB'/" "$LAB/source.toml"
must lab start source
within 60 released || broken "the pin wasn't evacuated"

must lab link cut
if control; then
	must lab kill catalog-0
else
	must lab wipe catalog-0 && must cp -a "$W/backup/." "$LAB/data/catalog-0"
fi
must lab start catalog-0
LIMIT=30 on worker-0 pin new --like old >/dev/null 2>&1 || held "the copy was refused, or waits"
must on worker-0 unpin old
within 60 eval '[ "$(kept_bytes)" = 0 ]'
must on worker-0 evict --pin new set >/dev/null 2>&1
must lab link heal

must view job 0 --pin new
good=$(cd "$W/job" && timeout -s KILL 40 sha256sum -c "$W/sums" 2>"$W/errors" | grep -c ': OK$')
[ "$good" = 10 ] || bug "no hold was broken and no store lost, but the live pin reads $good of 10 files: $(head -n 1 "$W/errors")"
held "the copy read all files"
