#!/bin/bash
# A user keeps d/*.csv. Somebody then makes a file of that very name, as `touch` does with a glob in quotes. The rule must go on
# keeping all that the glob matches. In the control the new file has a plain name.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$DATA/d" && echo first >"$DATA/d/first.csv"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must on worker-0 keep --wait 'd/*.csv' >/dev/null
touch "$DATA/d/$(control && echo plain || echo '*').csv"
echo second >"$DATA/d/second.csv" && must snap >/dev/null
must on worker-0 keep --list --wait
said=$(on worker-0 estimate d/second.csv) || broken "estimate"
[[ $said == *"nothing is missing"* ]] || bug "the rule counts as kept, and a file that its glob matches is cold"
held "the rule still keeps what its glob matches"
