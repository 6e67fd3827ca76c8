#!/bin/bash
# A rule names a directory, and a file in it. It should need room for that file once. The control names only the directory.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$DATA/d" && head -c 100000 /dev/urandom >"$DATA/d/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
paths=(d)
control || paths+=(d/file)
said=$(on worker-0 keep --json --name both "${paths[@]}") || broken "keep"
bytes=$(jq -e '.rules[0].bytes' <<<"$said") || broken "no size in $said"
[ "$bytes" = 100000 ] || bug "a rule over 100000 bytes counts $bytes"
held "the file counts once"
