#!/bin/bash
# A pin of two subtrees is evacuated. Another is made like it, and the first ends. The stores must keep the
# blocks of both subtrees, which bear the first's id, until the second ends too. The control keeps the first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 500M
for dir in env sets/a other unpinned; do fill "$DATA/$dir" 10 1M; done
(cd "$DATA" && sha256sum env/* sets/a/*) >"$W/sums"
up --source "btrfs:$DATA" --hold-budget 5MB --catalogs 1 --stores 2 --workers 1
must on worker-0 pin old --subtree env --subtree sets/a
must on worker-0 pin other --subtree other
for dir in env sets/a other unpinned; do fill "$DATA/$dir" 10 1M; done
must snap >/dev/null
within 90 released 1 || broken "the pins weren't evacuated"
keeps() { [ "$(kept_mb)" -le "$1" ]; }
keeps 63 || bug "the stores keep $(kept_mb) MB, which is more than two copies of the three subtrees"

must on worker-0 pin new --like old --for 30d
control || must on worker-0 unpin old
must on worker-0 unpin other
within 120 keeps 42 || broken "the stores didn't free the other pin's blocks"
must snap >/dev/null
sleep 5
! keeps 40 || bug "the stores keep only $(kept_mb) MB for the second pin"
must view job 0 --pin new
n=$(good "$W/job" "$W/sums")
[ "$n" = 20 ] || bug "the second pin reads $n of 20 files: $(head -n 1 "$W/errors")"
[ -z "$(problems)" ] || bug "status says: $(problems)"
on worker-0 pins
must on worker-0 unpin --all
within 120 keeps 0 || bug "the stores still keep $(kept_mb) MB, for no pin"
held "the second pin read all files of both subtrees, and they were freed with it"
