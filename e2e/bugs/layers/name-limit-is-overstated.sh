#!/bin/bash
# A job can write just where its user could at the source. A program that cuts a new name to the file system's limit is told 1,024 bytes,
# where the source says 255, and the layer then refuses the name. The control's title is short.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
chown $ADA:$ADA "$DATA"
site
cat >"$W/work.py" <<'END'
import os, sys
limit = os.pathconf(sys.argv[1], "PC_NAME_MAX")
try:
    open(os.path.join(sys.argv[1], ("t" * int(sys.argv[2]))[:limit]), "w").close()
    print("made")
except OSError as e:
    print(f"the limit is given as {limit}, but a name within it gets: {e.strerror}")
END
length=$(control && echo 200 || echo 300)
got=$(job --writable --writable-size 64MiB -- /usr/bin/python3 "$W/work.py" "$W/at" "$length") || broken "the job failed"
[ "$(as_ada /usr/bin/python3 "$W/work.py" "$DATA" "$length")" = made ] || broken "it fails at the source too"
[ "$got" = made ] || bug "$got"
held "the file was made"
