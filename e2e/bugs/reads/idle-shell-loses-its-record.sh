#!/bin/bash
# --record lists every file that a shell has read, when that ends (WARM9). At a site with an idle_limit, a user reads a file in a recorded shell,
# and leaves the shell only after its view has ended for idleness. The list is empty. In the control they leave at once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source 300M
echo text >"$DATA/input"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
setting catalog-0 destination "idle_limit = '4s'"
must on worker-0 run --at "$W/at" -- true 2>/dev/null
said=$(SHELL=/bin/sh on worker-0 shell --at "$W/at" --record "$W/list" <<<"cat input; cd /; sleep $(control && echo 0 || echo 18)" 2>&1)
grep -qx text <<<"$said" || broken "the shell didn't read the file: $said"
grep -q input "$W/list" || bug "the list is empty: $(tail -n 1 <<<"$said")"
held "the list has the file"
