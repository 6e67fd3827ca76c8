#!/bin/bash
# Directory driver. The disk of `catalog_copy` hangs, while the snapshots' disk and source.dir are sound. No new snapshot
# is published, and `status` reports no problem. Breaks TREE14.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
copies_source
disk "$W/spare" 100M
echo 1 >"$DATA/version"
publish 1
small_up --source "directory:$COPIES/*" --interval 2s
lab kill source
must sed -i "/^ *\[source.directory\]/a catalog_copy = \"$W/spare\"" "$LAB/source.toml"
must lab start source
echo 2 >"$DATA/version"
publish 2
must within 60 try_snap
must test -e "$W"/spare/.farsnap-copy-*/.farsnap-catalog.json

on_exit "fsfreeze -u $W/spare"
control || must fsfreeze -f "$W/spare"
echo 3 >"$DATA/version"
publish 3
arrived() { [ "$(newest version)" = 3 ]; }
within 75 arrived && held "the new copy was published"
said=$(problems)
case $said in *"copy of the catalog"* | *catalog_copy*) held "status says: $said" ;; esac
bug "after 75 s at an interval of 2 s, new jobs read version $(newest version) of 3; status: $said"
