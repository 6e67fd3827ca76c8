#!/bin/bash
# A user keeps a list that names the file d/*. Once that file is deleted, the rule mustn't take its name for a glob, or
# files that nobody asked for would cross the link. In the control the file has a plain name.
. "$(dirname "$0")/../lib.sh"
btrfs_source
name=$(control && echo plain || echo '*')
mkdir "$DATA/d" && echo wanted >"$DATA/d/$name" && echo unwanted >"$DATA/d/other"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
echo "d/$name" >"$W/list"
must on worker-0 keep --wait --from "$W/list" >/dev/null
rm "$DATA/d/$name" && must snap >/dev/null
must on worker-0 keep --list --wait >/dev/null
said=$(on worker-0 estimate d/other) || broken "estimate"
[[ $said != *"nothing is missing"* ]] || bug "the rule fetched a file that its list never named"
held "the rule keeps nothing until its file returns"
