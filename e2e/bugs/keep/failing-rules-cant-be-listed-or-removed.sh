#!/bin/bash
# `keep --list` shows why a rule isn't kept, and root can remove any rule. Two users have 15,000 rules, which the site has
# accepted. Their paths have 212 bytes, in GBK. The files grow until no rule fits. Then the first user can't list theirs, and
# root can neither list nor remove any, not even on a catalog node. In the control the paths are as long, and in ASCII.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/many.bash"
export LC_ALL=C
btrfs_source 2G
dir=$(for _ in $(seq 103); do if control; then printf ab; else printf '\xca\xfd'; fi; done)
mkdir "$DATA/$dir"
mapfile -t paths < <(seq -f "$dir/%05g" 15000)
each() { printf '%s\0' "${paths[@]}" | (cd "$DATA" && xargs -0 "$@"); }
must each touch
up --source "btrfs:$DATA" --workers 1 --rtt 2ms --store-capacity 16MB 2>/dev/null
must on worker-0 pin job >/dev/null
for from in $(seq 0 1000 14999); do must as $((1001 + from / 12000)) worker-0 keep "${paths[@]:from:1000}" >/dev/null; done

head -c 20M /dev/urandom >"$DATA/large"
must each python3 -c '
import fcntl, sys
large = open("large", "rb")
for name in sys.argv[1:]:
    with open(name, "wb") as file:
        fcntl.ioctl(file, 0x40049409, large.fileno())  # FICLONE'
must snap >/dev/null
unfit() { on catalog-0 status 2>&1 | grep -q "14995 more rules aren't kept"; }
must within 60 unfit
LIMIT=20
as 1001 worker-0 keep --list >/dev/null 2>"$W/said"
own=$?
on catalog-0 keep --list >/dev/null 2>>"$W/said"
all=$?
on catalog-0 keep --remove --user 1001 "${paths[0]}" >/dev/null 2>>"$W/said"
removed=$?
[ "$own$all$removed" = 000 ] || bug "the user's --list gave $own, root's $all, and root's --remove $removed: $(tail -n 1 "$W/said")"
held "the rules were listed, and one was removed"
