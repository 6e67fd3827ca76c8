#!/bin/bash
# After an upgrade from c593eaaa, a machine may be stopped once `status` says that all is well and no store is `copying` (UP6, STORE6).
# Three machines have two stores each, 70% full. `read_rate` is set for the recheck, as the changelog suggests. When `status` says so,
# one machine is stopped. The others must have every hydrated block. In the control the recheck has ended by then.
#   FARSNAP_OLD=PATH   c593eaaa, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
use_release c593eaaa
btrfs_source
files "$DATA/hot" 210 1000000
NODES=(c1 m1a m1b m2a m2b m3a m3b)
describe "$DATA" && node c1 11 "$CATALOG"
for m in 1 2 3; do
	node m${m}a 2$m:7400 $'store = "100 MB"\nstore_cache = "8 MiB"'
	node m${m}b 2$m:7402 $'store = "100 MB"\nstore_cache = "8 MiB"'
done
worker w1
init && deploy source "${NODES[@]}" w1
must at w1 wait >/dev/null
must settle c1
must at w1 warm hot >/dev/null
must settle c1

FARSNAP=$TESTED
control || must sed -i "/^\[source\]/a read_rate = '4 MB/s'" "$W/etc/source/farsnap.toml"
stop source && start source
stop "${NODES[@]}" && start "${NODES[@]}"
stop w1 && start w1
! control || must settle c1
{ within 150 well c1 && sleep 10 && within 150 well c1; } || held "status doesn't say that a machine may be stopped: $(states c1) $(problems c1)"
state=$(states c1)

stop source m1a m1b
sleep 5
lost=$(cold_bytes w1 hot)
# shellcheck disable=SC2016 # The job expands it.
at w1 run --at "$W/at" --read-timeout 20s -- sh -c 'for f in "$0"/hot/*; do cat "$f" >/dev/null || exit; done' "$W/at" 2>"$W/said" ||
	bug "status said that all is well, with the stores $state, yet $lost hydrated bytes were only on the stopped machine: $(grep -m1 '^cat' "$W/said" | sed "s|$W/||")"
held "every hydrated file reads without that machine and the source"
