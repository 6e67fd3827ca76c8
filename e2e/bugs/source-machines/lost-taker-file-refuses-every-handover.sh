#!/bin/bash
# `handover` works whether the taker is up or dead, and `handover --first` recovers a lost catalog_copy (TEAM5, TEAM7).
# One small file there, taker.json, is damaged, and the taker restarts. Some verb that status names must bring back a taker.
# In the control the file is sound.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 2s
must within 30 all_have 1
lab kill source
control || must truncate -s 10 "$LAB"/data/catalog-copy/.farsnap-copy-*-machines/*/taker.json
must lab start source
fill "$DATA/file" && publish 1002
within 15 head_is 2 && held "the taker went on"
for who in source reader-0; do
	said=$(on $who handover 2>&1) || said=$(on $who handover --first 2>&1)
	within 10 head_is 2 && held "a handover brought back a taker"
done
bug "no snapshot comes, and \`handover --first\` says: ${said//$W\//}"
