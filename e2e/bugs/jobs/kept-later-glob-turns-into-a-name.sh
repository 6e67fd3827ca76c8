#!/bin/bash
# A user keeps **/*.csv. Somebody then makes a file called *.csv, as `touch` does with a glob in quotes. The rule must go on
# keeping all that the glob matches. In the control the new file has a plain name.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$DATA/d" && echo first >"$DATA/d/first.csv" && echo page >"$DATA/d/[id].js"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must on worker-0 keep --wait '**/*.csv' '*/[id].js' >/dev/null
touch "$DATA/d/$(control && echo plain || echo '*').csv"
echo second >"$DATA/d/second.csv" && must snap >/dev/null
must on worker-0 keep --list --wait
said=$(on worker-0 estimate d/second.csv 'd/[id].js') || broken "estimate"
[[ $said == *"nothing is missing"* ]] || bug "the rule counts as kept, and a file that its glob matches is cold"
held "the rule still keeps what its glob matches"
