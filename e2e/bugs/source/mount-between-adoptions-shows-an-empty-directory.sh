#!/bin/bash
# A nested mount gives EIO, never an empty directory (LIMIT4, B1). A disk is mounted in the tree after one adoption, the site takes
# a snapshot, and the disk is away at the next adoption. Jobs see it as empty. In the control it stays mounted.
#   UNSEEN=1   the source is paused meanwhile
#   BRIEF=1    the mount goes at once, which a busy source can miss
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir "$DATA/.snapshots"
disk "$W/child" 16M
rmdir "$W/child/lost+found"
mkdir "$DATA/a" "$DATA/b"
echo line | tee "$DATA/a/file" "$W/child/file" >/dev/null
take() { echo "$1" >"$DATA/version" && must btrfs -q subvolume snapshot -r "$DATA" "$DATA/.snapshots/$1"; }
take 1
source=(--source "btrfs:$DATA" --follow "$DATA/.snapshots/*")
up "${source[@]}" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
files() { job 0 -- find "$W/at/a" "$W/at/b" -type f 2>"$W/said"; }

[ -z "${UNSEEN:-}" ] || each pause source
must mount --bind "$W/child" "$DATA/b"
take 2
[ -n "${UNSEEN:-}${BRIEF:-}" ] || sleep 10
control || must umount "$DATA/b"
[ -z "${UNSEEN:-}" ] || each resume source
snap >/dev/null 2>&1
control || must mount --bind "$W/child" "$DATA/b"
must snap >/dev/null
[ "$(seen 0)" = 2 ] || broken "the second snapshot wasn't adopted"
got=$(files) || held "the job failed: $(last_said)"
[ "$(wc -l <<<"$got")" = 2 ] || bug "the tree had two files at the snapshot, and has now. \`find\` saw one, and exited with 0. status has $(problems)"
held "the job saw both files"
