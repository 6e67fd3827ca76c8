#!/bin/bash
# `warm` takes each of two paths alone, but as choices in braces it leaves one out, warns of nothing and exits 0.
# Breaks WARM1 and WARM5. In the control they are two arguments.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA"/{env,sets/{val,train/2026},'runs/lr=1,bs=8',runs/base}
for dir in env sets/val sets/train/2026 runs/lr=1,bs=8 runs/base; do echo shard >"$DATA/$dir/a.tar"; done
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1

# try BRACES PATH PATH
try() {
	if control; then shift; else set -- "$1"; fi
	report=$(on worker-0 warm --json "$@") || return 0 # A refusal misleads nobody.
	[ "$(jq .files <<<"$report")" = 2 ] || wrong+=" '$*'"
}
wrong=
try "{$DATA/env,sets/val}" "$DATA/env" sets/val
try 'runs/{lr=1\,bs=8/a.tar,base/a.tar}' runs/lr=1,bs=8/a.tar runs/base/a.tar
try 'sets/{val,**}/a.tar' sets/val/a.tar 'sets/**/a.tar'
[ -z "$wrong" ] || bug "warm took one file of two, and succeeded, for$wrong"
held "no choice was left out in silence"
