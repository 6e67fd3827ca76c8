#!/bin/bash
# A destination of another source calls this one by mistake, under the default name, and is refused. From then on, a job of the real
# site that reads a file of a broken hold waits for ever in place of EIO. With another name it doesn't. Breaks HOLD12.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source 300M
fill "$DATA/f"
small_up --source "btrfs:$DATA"
must view job 0
fill "$DATA/f"
must snap >/dev/null

# The other pair of sites. Its source has this lab's certificate, a port of its own, and other data.
must btrfs -q subvolume create "$FS/other"
own=$(sed -n "/^\[source\]/,/^dir/s/^listen = '\(.*\)'/\1/p" "$LAB/source.toml") link=$(grep '^source = ' "$LAB/catalog-0.toml")
other=${own%:*}:$((${own#*:} + 300))
sed -e "s|$own|$other|" -e "s|^dir = .*|dir = '$W/other'|" -e "s|$DATA|$FS/other|" -e '/^snapshots/d' -e '/^\[status\]/,$d' "$LAB/source.toml" >"$LAB/source-b.toml"
start_b source-b source
sed -i "s/^source = .*/source = '$other'/" "$LAB"/{catalog,store}-0.toml # Only for second_site to copy.
second_site "$(! control || echo trial)"
must within 60 head_is 1 worker-b
sleep 3
kill -9 "$(pid catalog-b)" "$(pid source-b)"
sleep 1
sed -i "s/^source = .*/$link/" "$LAB"/{catalog-0,store-0,catalog-b}.toml
start_b catalog-b node
refused() { [[ $(problems) == *"has stopped"* ]]; }
must within 60 refused

must on source holds break 1 >/dev/null
said=$(timeout -s KILL 45 cat "$W/job/f" 2>&1 >/dev/null)
[[ $said == *"Input/output error"* ]] || bug "a file of the broken hold gave ${said:-no answer in 45 s}; status: $(problems worker-0)"
held "a file of the broken hold gave EIO"
