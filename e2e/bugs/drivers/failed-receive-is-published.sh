#!/bin/bash
# Directory driver on a target of `btrfs receive`, laid out as snapper does. An incremental stream breaks off in its first file.
# The source takes the writable subvolume that is left for a renamed copy, so jobs read that file as empty. Breaks B1, B3, DIR4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
disk "$W/target" 500M btrfs
mkdir -p "$SNAPS/1" "$W/target/snaps/1"
echo 1 >"$DATA/version" && take 1/snapshot
btrfs -q send "$SNAPS/1/snapshot" | btrfs -q receive "$W/target/snaps/1" || broken "the first send"
small_up --source "directory:$W/target/snaps/*/snapshot"

head -c 1M /dev/urandom >"$DATA/new"
length=10K
control && length=10M
# It takes a receive that is over within 10 ms, which a busy machine can miss.
for n in 2 3 4 5 6; do
	mkdir "$SNAPS/$n" "$W/target/snaps/$n" && take $n/snapshot
	must btrfs -q send -f "$W/stream" -p "$SNAPS/1/snapshot" "$SNAPS/$n/snapshot"
	head -c $length "$W/stream" | btrfs -q receive "$W/target/snaps/$n" 2>/dev/null
	try_snap
	must view job-$n 0
	[ ! -e "$W/job-$n/new" ] || cmp -s "$W/job-$n/new" "$DATA/new" ||
		bug "a file of 1048576 bytes came as $(stat -c %s "$W/job-$n/new"); status: $(problems)"
done
held "no job saw a part of the file"
