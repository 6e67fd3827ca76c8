#!/bin/bash
# A job makes passes over shards that are a little more than the stores hold. Only about the excess may cross the link again.
# The control's shards fit. Each pass runs on a worker of its own, which stands for a data set that is larger than a worker's memory.
#   SHARDS=N   of 4 MiB; 95 fill the stores      COPIES=N   and as many stores
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
shards=${SHARDS:-103}
! control || shards=80
btrfs_source
fill "$DATA/shards" 1 4M
for i in $(seq 2 "$shards"); do must cp --reflink "$DATA/shards/f1" "$DATA/shards/f$i"; done
must "$FARSNAP" lab up "$LAB" --interval 24h --source "btrfs:$DATA" --workers 3 --stores "${COPIES:-1}" --copies "${COPIES:-1}" --store-capacity 400MiB >/dev/null
link_mib() { lab link stats | jq '.bytes_to_destination / 1048576 | floor'; }
for pass in 0 1 2; do
	must view "pass$pass" $pass --pin training
	before=$(link_mib)
	must timeout -s KILL 100 cat "$W/pass$pass"/shards/* >/dev/null
	mib[pass]=$(($(link_mib) - before))
done
all=$((shards * 4))
[ "${mib[2]}" -lt $((all - 300)) ] || bug "the passes fetched ${mib[*]} of $all MiB"
held "the passes fetched ${mib[*]} of $all MiB"
