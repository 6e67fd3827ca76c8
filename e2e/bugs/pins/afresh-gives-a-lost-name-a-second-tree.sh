#!/bin/bash
# All workers of a job see one tree (PIN1). A job makes its name after a backup, with the link cut, and its worker freezes. The catalog node and the store are restored, and the job's script
# runs `pin --afresh` on another worker. In the control it leaves the flag out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
[ "$(seen 1)" = 1 ] || broken "no job starts"
back_up catalog-0 store-0
must lab link cut >/dev/null
must view first 0 --pin train
each pause worker-0
restore catalog-0 store-0
must lab link heal >/dev/null
each start catalog-0 store-0
version 2
[ "$(LIMIT=120 seen 1)" = 2 ] || broken "no job starts after the restore"
flags=(--afresh) && control && flags=()
on worker-1 pin train "${flags[@]}" >/dev/null 2>&1
second=$(LIMIT=120 seen 1 --pin train)
each resume worker-0
[ "${second:-1}" != 1 ] || held "the name got no second tree"
bug "train's first worker sees version 1, and its second $second"
