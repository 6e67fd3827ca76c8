#!/bin/bash
# All catalog nodes are wiped, and one of two stores is lost for good. New jobs wait for that store, and `status` says to
# `retire --dead` it, but `retire` knows no such node. Breaks CAT13, CAT5, and the remedy in failures.md.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --stores 2
must on worker-0 pin job >/dev/null
must within 30 sound

if control; then each kill $CATALOGS; else each wipe $CATALOGS; fi
each wipe store-1
each start $CATALOGS
[ -z "$(LIMIT=20 shown 1)" ] || held "a job started with no operator"
told=$(LIMIT=20 on catalog-0 status --json | jq -r '[.problems[] | .what + ": " + .remedy | select(contains("store-1"))] | join("; ")')
refusal=$(LIMIT=30 on catalog-0 retire --dead store-1 2>&1)
[ -n "$(LIMIT=40 shown 1)" ] || bug "no job starts; status says \"$told\"; retire --dead says \"$refusal\""
held "a job started after retire --dead"
