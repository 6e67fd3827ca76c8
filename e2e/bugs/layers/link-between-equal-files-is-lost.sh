#!/bin/bash
# The snapshot has a file and a `cp -p` of it. A job makes them one file, as `hardlink` and `jdupes -L` do. In the control their times differ.
# Promise (writable.md): "Files keep their contents, holes, hard links".
# Cause: judgeFile in layer/changes.go takes each name for a mere copy-up (Mirror), so nothing is due, and joinLinks has nothing to join.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir "$DATA/p" && echo old >"$DATA/p/a" && cp -p "$DATA/p/a" "$DATA/p/b" && chown -R $ADA:$ADA "$DATA/p"
! control || touch -d yesterday "$DATA/p/b"
site
must job 'ln -f p/a p/b' --pin trial
found=$(job 'echo new >p/a; cat p/b' --pin trial) || broken "the next job failed"
[ "$found" = new ] || bug "the link is lost: after a write to one name, the other has '$found'"
held "the names are still one file"
