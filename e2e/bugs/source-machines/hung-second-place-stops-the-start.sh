#!/bin/bash
# If a lone source's second place hangs, it still starts, snapshots and serves; the hang costs up to 30 s (SRC7).
# catalog_copy is on a file server that stops answering (bindfs, paused), and the source restarts. In the control the server answers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --interval 2s
mkdir -p "$W/export/farsnap" "$W/remote"
background bindfs -f "$W/export" "$W/remote"
server=$!
disown
on_exit "kill -CONT $server"
must within 10 mountpoint -q "$W/remote"
reconfigure -e '/^catalog_copy/d' -e "/^\[source\]/a catalog_copy = '$W/remote/farsnap'"
must view job 0
must within 30 compgen -G "$W/export/farsnap/.farsnap-copy-*/.farsnap-catalog.json" >/dev/null

lab kill source
control || kill -STOP $server
sleep 2
background timeout 100 "$FARSNAP" lab start "$LAB" source 2>/dev/null
disown
reads "$W/job/file" "$DATA/file" 90 || bug "a cold read got: $WHY; the source says: $(LIMIT=10 on source status 2>&1 | head -n 3 | xargs)"
held "the source started and served"
