#!/bin/bash
# Pins outlast the loss of source.dir and all catalog nodes, and a paused taker does no harm after a handover (SRC4, TEAM5). The taker is paused while it saves the catalog's copy.
# It wakes after a handover, and deletes its successor's copy. A later loss of both catalogs ends a pin. In the control it is killed, and never wakes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" && copy 1
up --source "directory:$COPIES/*" --readers 1 --catalogs 1 --stores 2 --rtt 2ms
reader=$(cd "$LAB" && basename reader-*.toml .toml)
place=$(dirname "$(find "$W/fs" "$LAB/data" -name .farsnap-catalog.json)")
# This stops the taker as soon as it makes a file of the copy.
background python3 -c '
import ctypes, os, signal, sys
libc = ctypes.CDLL(None)
events = libc.inotify_init()
libc.inotify_add_watch(events, sys.argv[1].encode(), 0x100)
open(sys.argv[3], "w").close()
while b".farsnap-catalog-" not in os.read(events, 4096):
    pass
os.kill(int(sys.argv[2]), signal.SIGSTOP)' "$place" "$(pid source)" "$W/watching"
watcher=$!
must within 20 test -e "$W/watching"
fill "$DATA/file" && copy 2
LIMIT=5 on source snapshot >/dev/null 2>&1
must within 20 gone $watcher

must on "$reader" handover >/dev/null
fill "$DATA/file" && cp "$DATA/file" "$W/expected" && copy 3
must on "$reader" snapshot --wait >/dev/null
must view job 0 --pin job
fill "$DATA/file" && echo 4 >"$DATA/version" && copy 4
must on "$reader" snapshot --wait >/dev/null
if control; then each kill source && each start source; else each resume source; fi
sleep 20
told=$(problems "$reader")

each wipe source "$reader" catalog-0
each start source "$reader" catalog-0
new=$(LIMIT=60 seen 1)
reads "$W/job/file" "$W/expected" || bug "the second place and the stores were never lost, but the pin's read gave: $WHY. Before the loss, status had $told"
[ "$new" = 4 ] || bug "a new job got '$new': $(problems "$reader")"
held "the pin reads"
