#!/bin/bash
# `warm '{envs/torch,data/train}'` says that the snapshot has no "{envs". Breaks WARM5.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/envs/torch" "$DATA/data/train"
echo 1 | tee "$DATA/envs/torch/a" >"$DATA/data/train/a"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
glob='{envs/torch,data/train}'
! control || glob='{envs,data}'

on worker-0 warm --json "$glob" >"$W/warm" 2>"$W/said" || bug "warm said: $(cat "$W/said")"
[ "$(jq .files "$W/warm")" = 2 ] || bug "warm found $(jq .files "$W/warm") of 2 files"
held "warm found both files"
