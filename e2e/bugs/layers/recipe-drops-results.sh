#!/bin/bash
# After the manual's rsync, "the next snapshot has the results", but for removals and files that are newer at the source. Here a job unpacks
# release 2 of a data set over release 1. Both archives have fixed times, as reproducible ones do, and the array keeps its size.
# rsync exits with 0, and sends the new notes but not the new array. In the control release 2 has a later time.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
release() {
	mkdir -p "$W/pack/set" && head -c 1M /dev/urandom >"$W/pack/set/labels.npy" && echo "release $1" >>"$W/pack/set/NOTES"
	must tar -C "$W/pack" --mtime "$2" -cf "$W/$1.tar" set
}
release 1 2020-01-01
release 2 "$(control && echo 2021 || echo 2020)-01-01"
must tar -C "$DATA" -xf "$W/1.tar"
chown -R $ADA:$ADA "$DATA"
site
must job "--writable=$HOME_DIR/trial" --writable-size 64MiB -- tar -C "$W/at" -xf "$W/2.tar"
must cmp "$HOME_DIR/trial/set/labels.npy" "$W/pack/set/labels.npy"
send_home || held "rsync failed, and said so"
must snap >/dev/null
job -- cmp -s "$W/at/set/labels.npy" "$W/pack/set/labels.npy" || bug "the next snapshot's notes say \"$(job -- tail -1 "$W/at/set/NOTES")\", and its array is that of release 1"
held "the next snapshot has the results"
