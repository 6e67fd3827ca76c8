#!/bin/bash
# `snapshot --wait` returns when new jobs will see the snapshot (JOB14). Two sites have the default name. One loses its link, and the source
# restarts. The command then succeeds without that site, whose new jobs read the old file. In the control the source doesn't restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
echo old >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
start_b() {
	background "$FARSNAP" "$2" --config "$LAB/$1.toml" >>"$LAB/logs/$1.log" 2>&1
	echo $! "$(cut -d' ' -f22 /proc/$!/stat)" >"$LAB/run/$1.pid"
	disown
}
host=$(jq -r .state.Host "$LAB/lab.json") first=$(jq -r .state.FirstPort "$LAB/lab.json") edit=()
for port in $(seq $((first + 10)) $((first + 39))); do edit+=(-e "s/$host:$port'/$host:$((port + 100))'/g"); done
for who in catalog store worker; do
	sed "${edit[@]}" -e '/^\[status\]/,$d' -e "/^dir\|^socket/ s/$who-0/$who-b/" "$LAB/$who-0.toml" >"$LAB/$who-b.toml"
done
start_b catalog-b node && start_b store-b node && start_b worker-b agent
on_exit 'kill -9 $(pid worker-b); on worker-b agent --stop'
must within 60 eval '[ "$(seen b)" = old ]'
must snap >/dev/null

id=$(pid catalog-b) && kill -9 "$id" && must within 10 gone "$id"
link=$(sed -n "s/^source = '\(.*\)'/\1/p" "$LAB/catalog-b.toml")
sed -i "s/^source = .*/source = '${link%:*}:$((${link#*:} + 300))'/" "$LAB/catalog-b.toml" # Nothing listens there.
start_b catalog-b node
control || { each kill source && each start source; }
echo new >"$DATA/version"
said=$(LIMIT=50 snap 2>&1) || held "the command waited for both sites"
got=$(seen b)
[ "$got" != old ] || bug "the command succeeded with '$said', and a new job at the second site reads the old file"
held "no job read the old file"
