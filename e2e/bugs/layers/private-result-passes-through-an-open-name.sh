#!/bin/bash
# A job writes files of the usual mode 644 in a directory of mode 700, and its DIR is open to others. While they are copied out, bob
# reads them at DIR/.farsnap-layer/part. In the control the files themselves have mode 600.
# Promise (docs/internals/promises.md): "No copy is open to a user whom its original keeps out".
# Cause: replace in layer/writer.go gives partFile its final mode before the rename, and openKept in kept.go makes its directory 755.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must ada mkdir -m 755 "$KEPT"
background as $BOB python3 -c '
import os, sys
open("reading", "w").close()
while not os.path.exists("ended"):
    try:
        if text := open(sys.argv[1]).read():
            sys.exit(print(text, end=""))
    except OSError:
        pass' "$KEPT/.farsnap-layer/part" >"$W/seen"
reader=$!
must within 30 test -e "$OUT/reading"
must job "umask $(control && echo 077 || echo 022); mkdir -m 700 p/private; for i in \$(seq 5000); do echo secret \$i >p/private/\$i; done"
touch "$OUT/ended"
must wait $reader
! as $BOB grep -sq secret "$KEPT/p/private/1" || broken "the directory is open"
[ ! -s "$W/seen" ] || bug "bob read \"$(cat "$W/seen")\", from a directory that he may not enter"
held "bob read nothing"
