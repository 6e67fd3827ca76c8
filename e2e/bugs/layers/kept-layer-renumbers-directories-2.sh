#!/bin/bash
# A view never changes while its job runs. Under --writable=DIR an untouched directory of the snapshot gets a new inode number whenever
# the kernel has forgotten it. So a walk that skips directories which it has seen, by their numbers, counts a linked one twice.
# A remount with no change stands in for short memory. The control has a layer without a DIR.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
mkdir "$DATA/v3"
touch "$DATA/v3/"{a,b,c}
ln -s v3 "$DATA/latest"
site
cat >"$W/work.py" <<'END'
import os, sys, time
seen, samples = set(), 0
for name in "v3", "latest":
    path = f"{sys.argv[1]}/at/{name}"
    stat = os.stat(path)
    if (stat.st_dev, stat.st_ino) not in seen:
        seen.add((stat.st_dev, stat.st_ino))
        samples += len(os.listdir(path))
    open(os.path.expanduser("~/ready"), "w").close()
    while not os.path.exists(f"{sys.argv[1]}/go"):
        time.sleep(0.2)
print(samples)
END
background job "--writable$(control || echo "=$HOME_DIR/kept")" --writable-size 64MiB -- /usr/bin/python3 "$W/work.py" "$W" >"$W/count"
running=$!
must within 60 test -e "$HOME_DIR/ready"
forget_names
touch "$W/go"
must wait $running
[ "$(cat "$W/count")" = 3 ] || bug "one directory had two inode numbers, so the job counted $(cat "$W/count") samples of 3"
held "the directory kept its number"
