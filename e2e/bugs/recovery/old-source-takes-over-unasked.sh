#!/bin/bash
# The source is replaced with `takeover`, and researchers write to the new one. The old machine then answers at that address
# for a while. With no takeover it becomes the source again, since a job pins one of its snapshots, and new jobs get its
# stale tree. Breaks B2, SRC7, PIN1. In the control no job pins a snapshot of the old source.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 300M
echo old >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
control || must on worker-0 pin long-job >/dev/null

must stop source
cp "$LAB/source.toml" "$W/old.toml"
disk "$W/new" 300M btrfs
must btrfs -q subvolume create "$W/new/data"
must cp -a "$DATA/." "$W/new/data"
must sed -i -e "s|$DATA|$W/new/data|" -e "s|^dir = .*|dir = '$W/new-dir'|" "$LAB/source.toml"
must lab start source
must within 30 on source takeover destination >/dev/null 2>&1
echo new >"$W/new/data/version"
echo results >"$W/new/data/results"
must snap >/dev/null
version() { LIMIT=20 plainly on worker-0 run --at "$W/at" -- cat "$W/at/version"; }
[ "$(version)" = new ] || broken "the new source isn't replicated"
before=$(report .head.number)
sleep 15 # The destination reclaims the trees that no pin has.

must stop source
cp "$W/old.toml" "$LAB/source.toml"
must lab start source
within 25 head_is $((before + 1))
seen=$(version)
[ "$seen" = new ] || bug "after snapshot $before, which says 'new', a new job got snapshot $(report .head.number), which says '$seen'; status says: '$(problems)'"
held "replication stopped, and the destination served its head: $(problems)"
