#!/bin/bash
# `--subtree current/../train`, where `current` is a link, shows another directory than that path names in the tree. `--subtree ../train`
# shows one too. Breaks PIN11 and MOUNT6. A refusal would do. In the control the path has no dots.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA"/{train,vision/{code,train}} && ln -s vision/code "$DATA/current"
echo "the top's" >"$DATA/train/whose" && echo "vision's" >"$DATA/vision/train/whose"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1

for subtree in current/../train ../train; do
	control && subtree=vision/train
	if whose=$(on worker-0 run --at "$W/at" --subtree $subtree cat "$W/at/whose"); then
		[ "$whose" = "vision's" ] || bug "--subtree $subtree showed $whose train"
	elif control; then
		broken "the job failed"
	fi
done
held "no job saw another directory"
