#!/bin/bash
# A job leaves an orphan in a mount namespace of its own, so `run` mustn't tell the agent that nobody is left.
# Once the view has ended, the orphan must be able to reach nothing more from its working directory.
. "$(dirname "$0")/../lib.sh"
btrfs_source 1G
mkdir "$DATA/dir"
echo hello >"$DATA/dir/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
cat >"$W/orphan" <<-END
	cd $W/at/dir && stat -c %s file >/dev/null && touch $W/began
	until [ -e $W/go ] || [ ! -e $W/orphan ]; do sleep 0.1; done
	stat -c %s file >$W/saying 2>&1
	mv $W/saying $W/said
END
must on worker-0 run --at "$W/at" -- sh -c "unshare -m sh $W/orphan >/dev/null 2>&1 & until [ -e $W/began ]; do sleep 0.1; done"
touch "$W/go"
must within 30 test -e "$W/said"
grep -q 'not connected' "$W/said" || bug "the orphan got: $(cat "$W/said")"
held "the orphan's directory was closed"
