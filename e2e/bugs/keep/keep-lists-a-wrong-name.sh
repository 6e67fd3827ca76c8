#!/bin/bash
# `keep --list` has the names of the rules, which `--remove` takes. A user keeps two directories whose names are in Latin-1.
# On a worker the list shows one name for both, which is the name of neither. The control lists them on a catalog node.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/many.bash"
btrfs_source 1G
mkdir "$DATA/"$'m\xfcller' "$DATA/"$'m\xf6ller'
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms
must on worker-0 keep $'m\xfcller' $'m\xf6ller' >/dev/null
must on "$(control && echo catalog-0 || echo worker-0)" keep --list >"$W/list"
names=$(grep -a ller "$W/list" | cut -d' ' -f1)
[ "$(LC_ALL=C sort -u <<<"$names" | wc -l)" = 2 ] || bug "the rules are listed as" $names
held "the rules are listed as" $names
