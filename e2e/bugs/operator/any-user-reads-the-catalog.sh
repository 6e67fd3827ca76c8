#!/bin/bash
# source.dir and node.dir exist already, as the mount points of their own disks do, and the daemons run without systemd.
# Any user of those machines can then read the catalog, with the names in closed directories. Breaks SEC3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
umask 022
btrfs_source
mkdir -m 700 "$DATA/hr" && echo x >"$DATA/hr/dismissal-of-Quigley.txt"
control || mkdir "$W/var/source" "$W/var/n1"
describe "$DATA" && node n1 11 "$BOTH"
init && copy source n1
warned=$(for m in source n1; do at $m doctor --json | jq '.findings[] | select(.check == "directory" and .level != "ok") | .what'; done | wc -l)
start source n1
must at n1 wait >/dev/null
as_user() { setpriv --reuid 1234 --regid 1234 --clear-groups "$@"; }
as_user ls "$DATA" >/dev/null && ! as_user ls "$DATA/hr" 2>/dev/null || broken "the directory isn't closed to that user alone"
found=$(as_user grep -rlsa of-Quigley "$W/var" | sed "s|$W/var/||" | paste -sd' ')
[ -z "$found" ] || bug "doctor gave $warned warnings about directories, and a user finds the name of a file in root's closed directory, in: $found"
held "a user can't read the catalogs"
