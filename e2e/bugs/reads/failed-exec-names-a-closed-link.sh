#!/bin/bash
# Users learn only what the source allows (SEC3). A program has two names, one in a directory that only root may list. A user's job starts it by the other, and its
# contents are lost with a broken hold. `run` tells the user the closed name. In the control the job reads the program with cat.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir -m 700 "$DATA/closed" && mkdir "$DATA/open"
cp /bin/true "$DATA/closed/secret-name"
ln "$DATA/closed/secret-name" "$DATA/open/tool"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must user 1001 pin old >/dev/null
rm "$DATA/closed/secret-name" "$DATA/open/tool"
must snap >/dev/null
must on source holds break 1 >/dev/null
! user 1001 run --pin old --at "$W/at" -- "$(control && echo cat || echo env)" "$W/at/open/tool" 2>"$W/said" || broken "the read didn't fail"
! grep -q secret-name "$W/said" || bug "uid 1001 was told: $(grep secret-name "$W/said")"
grep -q 'a read of' "$W/said" || broken "$(cat "$W/said")"
held "uid 1001 was told: $(grep 'a read of' "$W/said")"
