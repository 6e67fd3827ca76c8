#!/bin/bash
# Calls to one catalog node and one store arrive 3 s late. Both answer each one, but `status` calls them unreachable, and advises
# `retire --dead`. A paused store must still show as unreachable. The control has no delay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
up --source synthetic:1k --stores 3 --workers 1 --rtt 5ms
must within 30 votes catalog-1
behind_proxy catalog-1
front=$(sed -n "/^\[node\]/,/^dir/s/^listen = '\(.*\)'/\1/p" "$LAB/store-0.toml")
back=${front%:*}:$((${front#*:} + 200))
lab kill store-0
sed -i "s/^listen = '$front'/listen = '$back'\nadvertise = '$front'/" "$LAB/store-0.toml"
shape store-0 0 0
background python3 "$(dirname "$0")/proxy.py" "$front" "$back" "$W/store-0.shape"
disown
must lab start store-0
state() { jq -r --arg n "$1" '.nodes[] | select(.name == $n) | .state' <<<"$report"; }
serves() { report=$(status) && [ "$(state store-0)" = serving ]; }
must within 30 serves
control || { shape catalog-1 3 0 && shape store-0 3 0; }
sleep 12

must lab pause store-1
for who in worker-0 catalog-0; do
	report=$(status $who)
	said=$(jq -r '.problems[] | select(.what | test("catalog-1|store-0")) | .what + ": " + .remedy' <<<"$report")
	[ "$(state catalog-1)" != unreachable ] && [ "$(state store-0)" != unreachable ] && ! grep -q -e --dead <<<"$said" ||
		bug "on $who, catalog-1 is $(state catalog-1) and store-0 $(state store-0): ${said//$'\n'/; }"
	[ "$(state store-1)" = unreachable ] || bug "on $who, the paused store is $(state store-1)"
done
held "catalog-1 is $(state catalog-1), and store-0 $(state store-0)"
