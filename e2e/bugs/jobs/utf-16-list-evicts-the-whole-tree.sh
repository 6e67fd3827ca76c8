#!/bin/bash
# A list in UTF-16 without a byte-order mark is refused only if a third of its bytes are NULs. With Chinese or Cyrillic names it passes
# for one from `find -print0`, whose first path is "/". `evict` drops the whole tree, and `warm` fetches it. Breaks WARM6, READ4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$DATA/данные" && echo one >"$DATA/данные/образец" && head -c 1M /dev/urandom >"$DATA/other"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
must on worker-0 warm / >/dev/null
must iconv -f UTF-8 -t "$(control && echo UTF-16 || echo UTF-16LE)" -o "$W/list" <<<"/данные/образец"
said=$(on worker-0 evict --from "$W/list" 2>/dev/null)
missing=$(on worker-0 estimate --json other | jq .missing_bytes) || broken "estimate"
[ "$missing" = 0 ] || bug "a list of one small file evicted another too: $said"
held "the other file is still hydrated"
