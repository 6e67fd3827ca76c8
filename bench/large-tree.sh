#!/bin/bash
# Times the first scan of a synthetic tree, its first copy to one catalog node over the emulated
# link, and a diff of 3M files. It also reports each side's disk and memory. It needs jq.
#
#   bench/large-tree.sh FARSNAP FILES SOURCE_DIR NODE_DIR
#
# The source needs room for 70 bytes a file, and the node for 90. What the source sets aside for a copy
# of its catalog, out of the space that is left, is not counted.
set -euo pipefail
farsnap=$1 files=$2
source=$(mktemp -d -p "$3")
scratch=$(mktemp -d -p "$4")
lab=$scratch/lab
trap '"$farsnap" lab down "$lab" >&2; rm -rf "${source:?}" "${scratch:?}"' EXIT

# A small lab gives the configs, and starts again with the large tree.
"$farsnap" lab up "$lab" --source synthetic:1000 --catalogs 1 --stores 1 --workers 0 --changes 3000000 --interval 1000h >/dev/null
"$farsnap" lab wipe "$lab" source
"$farsnap" lab wipe "$lab" destination
sed -i "s|^files = .*|files = $files|; s|^dir = .*|dir = '$source'|" "$lab/source.toml"

status() { "$farsnap" status --config "$lab/source.toml" --json 2>/dev/null || true; }
scan() {
  "$farsnap" lab start "$lab" source
  until status | jq -en 'input.source.newest.number > 0' >/dev/null 2>&1; do sleep 0.5; done
}
copy() {
  "$farsnap" lab start "$lab" destination
  "$farsnap" wait --config "$lab/catalog-0.toml" --snapshot 1 >/dev/null
}
change() { "$farsnap" snapshot --config "$lab/source.toml" --wait >/dev/null; }
used() { (du -s -B1 "$1" 2>/dev/null || true) | cut -f1; }

# measure STEP DIRECTORY DAEMON
measure() {
  local start=$EPOCHREALTIME peak=0 now
  ("$1" && echo "$EPOCHREALTIME" >"$scratch/end") &
  while kill -0 $! 2>/dev/null; do
    now=$(used "$2")
    peak=$((now > peak ? now : peak))
    sleep 0.1
  done
  wait $!
  local pid memory
  pid=$(pgrep -of -- "--config $lab/$3.toml")
  memory=$(awk '/VmHWM/ { print $2 }' "/proc/$pid/status")
  awk -v step="$1" -v who="$3" -v start="$start" -v peak="$peak" -v now="$(used "$2")" -v files="$files" -v memory="$memory" '{
    printf "%s: %.1f s; %s had %.1f bytes of disk a file at its peak, %.1f after, and at most %.1f GiB of memory\n",
      step, $1 - start, who, (now > peak ? now : peak) / files, now / files, memory / 2^20 }' "$scratch/end"
}

measure scan "$source/catalog" source
measure copy "$lab/data/catalog-0" catalog-0
"$farsnap" lab link "$lab" stats | jq -c .
measure change "$source/catalog" source
"$farsnap" lab link "$lab" stats | jq -c .
