#!/bin/bash
# `status` and `machines` are true on any machine, and after `pause` no snapshot is adopted (TEAM9, JOB14). Only the taker's mount of
# catalog_copy hangs (bindfs, paused), and the operator hands over. The machines still reach each other. In the control nothing hangs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 2s
mkdir "$W/remote"
background bindfs -f "$LAB/data/catalog-copy" "$W/remote"
client=$!
disown
on_exit "kill -CONT $client"
must within 10 mountpoint -q "$W/remote"
lab kill source
must sed -i "s|^catalog_copy = .*|catalog_copy = '$W/remote'|" "$LAB/source.toml"
must lab start source
must within 30 all_have 1

control || kill -STOP $client
must on reader-0 handover >/dev/null
taker() { on "$1" machines --json | jq -r '.[] | select(.takes_snapshots).address'; }
agree() { [ "$(taker source)" = "$(taker reader-0)" ]; }
within 45 agree && held "both machines name the new taker"
said=$(on source machines | paste -sd' ') paused=$(on source pause 2>&1)
fill "$DATA/file" && publish 1002
within 30 head_is 2 && paused+="', but a new snapshot came all the same" || paused+="'"
bug "45 s after the handover the old taker says: $said. \`pause\` there says '$paused"
