#!/bin/bash
# A job has warmed its files, in stores with one copy that are 83% full. A new source takes over. Nothing is read or fetched, but
# the stores make second copies of some of the files and evict others, which are then gone for good. Breaks SRC7, B7.
# In the control the new source answers, but there is no takeover.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 600M
for i in $(seq 100); do head -c 1M /dev/urandom >"$DATA/f$i"; done
(cd "$DATA" && sha256sum f*) >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --copies 1 --workers 1 --rtt 2ms --store-capacity 63MB
must on worker-0 pin job >/dev/null
must on worker-0 warm --pin job . >/dev/null 2>&1
missing() { on worker-0 estimate --pin job --json . 2>/dev/null | jq .missing_bytes; }
[ "$(missing)" = 0 ] || broken "the files don't all fit"

must stop source
disk "$W/new" 600M btrfs
must btrfs -q subvolume create "$W/new/data"
must cp -a "$DATA/." "$W/new/data"
must sed -i -e "s|$DATA|$W/new/data|" -e "s|^dir = .*|dir = '$W/new-dir'|" "$LAB/source.toml"
must lab start source
control || must within 30 on source takeover destination >/dev/null 2>&1
sleep 30

must view job 0 --pin job
n=$(cd "$W/job" && timeout 90 sha256sum -c "$W/sums" 2>/dev/null | grep -c ': OK$')
[ "$n" = 100 ] || bug "all 100 files were hydrated before the takeover, and $n read after it; status says: $(problems)"
held "all 100 hydrated files read"
