#!/bin/bash
# One of four stores is down, and a pin is too large for its share. Its evacuation then waits for that store without limit, and
# with it that of a small pin of another user, which the three others have room for. Breaks HOLD9, HOLD10, STORE5, CAT17.
# In the control the store is up.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 1G
mkdir "$DATA/large" "$DATA/small"
head -c 2M /dev/urandom >"$DATA/small/f"
up --source "btrfs:$DATA" --catalogs 1 --stores 4 --workers 1 --rtt 2ms --hold-budget 1MB --store-capacity 100MB
must install -m 755 "$FARSNAP" "$W/program"
chmod o+x "$LAB" "$LAB/run" && chmod o+r "$LAB/worker-0.toml"
must setpriv --reuid 65534 --regid 65534 --clear-groups "$W/program" --config "$LAB/worker-0.toml" pin small --subtree small >/dev/null
for i in $(seq 150); do head -c 1M /dev/urandom >"$DATA/large/f$i"; done
must snap >/dev/null
must on worker-0 pin large --subtree large >/dev/null
control || must lab kill store-3
rm "$DATA"/large/* "$DATA"/small/*
must snap >/dev/null

within 90 released 1 || bug "after 90 s the small pin's hold is still there ($(holds)); status says: $(problems)"
held "the small pin was evacuated, and the source holds $(holds)"
