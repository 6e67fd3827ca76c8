#!/bin/bash
# The manual's commands send a job's results home, to the paths that they had in the view. Here a job puts a directory
# in the place of a link to the raw data, so as to work on a copy. In the control the copy has a new name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source 300M
mkdir -p "$DATA/p/raw"
echo original >"$DATA/p/raw/table"
touch -d yesterday "$DATA/p/raw/table"
ln -s raw "$DATA/p/input"
chown -hR $ADA:$ADA "$DATA/p"
site
name=input
! control || name=copy
must job --writable="$HOME_DIR/trial" --writable-size 64MiB -- sh -ec "cd $W/at/p; rm input; cp -r raw $name; echo cleaned >$name/table"
send_home
[ "$(cat "$DATA/p/raw/table")" = original ] || bug "the source's raw/table, which the job never changed, now has: $(cat "$DATA/p/raw/table")"
held "the raw data is as it was"
