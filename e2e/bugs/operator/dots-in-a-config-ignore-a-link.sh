#!/bin/bash
# A store's config has `dir = '../data/store-0'`. It starts again with the same file, named through a link to its directory,
# and makes a new, empty node.dir beside the link. Breaks CONF1. In the control the name has no link.
. "$(dirname "$0")/../lib.sh"
up --source synthetic:1k --catalogs 1 --stores 1 --workers 1
must lab kill store-0
mkdir "$LAB/conf" "$W/etc"
sed "s,^dir = '$LAB/,dir = '../," "$LAB/store-0.toml" >"$LAB/conf/farsnap.toml"
grep -q "^dir = '../data/store-0'" "$LAB/conf/farsnap.toml" || broken "the config has no such dir"
ln -s "$LAB/conf" "$W/etc/farsnap"
conf=$W/etc/farsnap
! control || conf=$LAB/conf
[ -d "$conf/../data/store-0/store" ] || broken "the path doesn't lead to the store's data"

background "$FARSNAP" --config "$conf/farsnap.toml" node 2>"$W/log"
settled() { [ -e "$W/etc/data" ] || on worker-0 status --json | jq -e '.nodes[] | select(.name == "store-0") | .state == "serving"' >/dev/null; }
within 30 settled || broken "the store didn't start: $(tail -1 "$W/log")"
[ ! -e "$W/etc/data" ] || bug "the store left its data, and made a new node.dir beside the link"
held "the store found its data"
