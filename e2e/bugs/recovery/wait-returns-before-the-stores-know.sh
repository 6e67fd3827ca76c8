#!/bin/bash
# The catalog nodes all restart before the stores are up, and `snapshot --wait` or `wait` says that a snapshot is applied.
# They are then restored, with the link cut. Every store has its own disk, and a new job gets the older snapshot. Breaks TREE4, TREE13.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA"
must within 30 sound
back_up $CATALOGS
if ! control; then
	each kill $STORES $CATALOGS
	each start $CATALOGS
else
	[ -n "$(shown 0)" ] || broken "no job starts after the backup"
fi
echo 2 >"$DATA/version"
said=
LIMIT=15 snap >/dev/null 2>&1 && said+="\`snapshot --wait\` "
LIMIT=5 on catalog-0 wait --snapshot 2 >/dev/null 2>&1 && said+="\`wait\` "
[ -n "$said" ] || ! control || broken "snapshot 2 wasn't applied"

must lab link cut >/dev/null
restore $CATALOGS
each start $CATALOGS
control || each start $STORES
got=$(shown 1)
[ -z "$said" ] || [ "${got:-2}" -ge 2 ] || bug "${said}called snapshot 2 applied; after the restore a new job got snapshot $got, though no store was restored"
held "${said:-nothing }called snapshot 2 applied; the next job got ${got:-none, and waited}"
