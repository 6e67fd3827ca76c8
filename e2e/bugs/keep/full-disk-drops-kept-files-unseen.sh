#!/bin/bash
# `kept` means that all of a rule's files are hydrated, and what a store loses is fetched again. A rule keeps some of
# the files that were read earlier. Something else fills the store's file system for a few seconds. The store drops
# kept files without a word, nothing fetches them again, and the rule still shows as kept. The control leaves 2 MB free.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
mkdir "$DATA/set"
for i in $(seq 100 399); do
	head -c 20K /dev/urandom >"$DATA/set/$i.json"
	head -c 200K /dev/urandom >"$DATA/set/$i.jpg"
done
up --source "btrfs:$DATA" --stores 1 --catalogs 1 --workers 1 --rtt 2ms
mkfs.ext4() { command mkfs.ext4 -m 0 "$@"; } # Root then has no blocks of its own, like a store's user.
own_disk store-0 1200M
must on worker-0 warm set >/dev/null
must on worker-0 keep --wait --name labels 'set/*.json' >/dev/null

dir=$LAB/data/store-0
sync -f "$dir"
if control; then
	must fallocate -l $(($(df -B1 --output=avail "$dir" | tail -n 1) - 2000000)) "$dir/filler"
else
	fallocate -l 2G "$dir/filler" 2>/dev/null
fi
sleep 10
rm "$dir/filler"
[ "$(missing set)" -gt 0 ] || broken "the store evicted nothing"

within 90 eval '[ "$(missing "set/*.json")" = 0 ]' && held "the kept files are hydrated"
on worker-0 keep --list --wait >/dev/null 2>&1 && [ "$(state_of labels)" = kept ] || held "the rule says that it isn't kept"
cold=$(missing 'set/*.json')
[ "$cold" != 0 ] || held "the kept files are hydrated"
bug "90 s after the disk had room again, the rule is kept, status has $(on catalog-0 status --json | jq '.problems | length') problems, and $cold bytes of its files are on no store"
