#!/bin/bash
# A name has one tree, and an ended name gives an error (PIN3, CAT4). One witness is down from before a backup. With the link cut, one name is made and another ended. The catalog node
# is then restored from files and the other witnesses are wiped, with that worker off. Both changes are undone. In the control the first witness is wiped too.
#   STORES=N   in place of 3
#   OVER=1     the backup is written over the node's files, which keep their inodes
#   OVER=last  and it has the last mark.json, as one from the node's last second does
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores "${STORES:-3}" --rtt 2ms
witnesses() { on catalog-0 status --json | jq -r '.nodes[] | select(.witness) | .name'; }
must on worker-0 pin ended >/dev/null
stale=$(witnesses | tail -n 1)
must within 30 test -s "$LAB/data/$stale/witness.json"
sleep 2
must lab link cut >/dev/null
if [ "${STORES:-}" = 2 ]; then # The backup must have both for witnesses.
	back_up catalog-0 && each kill "$stale"
else
	each kill "$stale" && back_up catalog-0
fi
[ "$(shown 0 --pin train)" = 1 ] || broken "the first step"
must on worker-0 unpin ended 2>/dev/null

others=$(witnesses | grep -vx "$stale")
[ -z "${OVER:-}" ] || sleep 5
each kill worker-0 catalog-0
[ "${OVER:-}" != last ] || must cp -p "$LAB"/data/catalog-0/control/etcd-*/mark.json "$W"/backup-catalog-0/control/etcd-*/
if [ -n "${OVER:-}" ]; then must cp -a "$W/backup-catalog-0/." "$LAB/data/catalog-0"; else restore catalog-0; fi
each wipe $others
! control || each wipe "$stale"
must lab link heal >/dev/null
each start catalog-0 $others "$stale"
version 2
[ "$(seen 1)" = 2 ] || broken "no job starts"
named=$(seen 1 --pin train) ended=$(seen 1 --pin ended)
[ "${named:-1} $ended" = "1 " ] || bug "train's first step saw version 1, and its next '$named'. An ended name gave '$ended'. status has $(problems catalog-0)"
held "no name was undone"
