#!/bin/bash
# A view can be bound into Podman and Apptainer, and their image may lie in it, as docs/jobs.md and docs/start.md say.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
must micromamba create -y -q -p "$W/apptainer" -c conda-forge apptainer >/dev/null
new=$W/copies/.new
mkdir -p "$new"/image/{bin,data,dev,etc,proc,sys,tmp} "$W/home"
must cp /bin/busybox "$new/image/bin"
echo right >"$new/file"
finish "$new" "$W/copies/1"
up --source "directory:$W/copies/*" --catalogs 1 --stores 1 --copies 1 --workers 1
must view view 0
read_it=(/bin/busybox cat /data/file)

chown nobody "$W/home"
got=$(setpriv --reuid nobody --regid nogroup --clear-groups env -i -C "$W/home" HOME="$W/home" PATH="$W/apptainer/bin:/usr/bin" \
	apptainer exec --no-home --bind "$W/view:/data" "$W/view/image" "${read_it[@]}")
[ "$got" = right ] || bug "Apptainer read '$got'"

# Podman's default limits are above those of some machines. Its default cgroups lie outside the caller's, and stay behind.
got=$(podman --root "$W/podman/root" --runroot "$W/podman/run" --tmpdir "$W/podman/tmp" --storage-driver vfs --runtime runc --cgroup-manager cgroupfs --events-backend none \
	run --rm --network none --cgroups no-conmon --cgroup-parent . --ulimit nofile=1024:1024 --ulimit nproc=1024:1024 -v "$W/view:/data" --rootfs "$W/view/image:O" "${read_it[@]}")
[ "$got" = right ] || bug "Podman read '$got'"
held "both read the view, with an image in it"
