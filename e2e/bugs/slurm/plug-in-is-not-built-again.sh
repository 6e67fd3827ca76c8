#!/bin/bash
# Slurm is upgraded, and the operator builds the plug-in again with the manual's command. That succeeds and builds nothing, since the
# old plug-in is newer than farsnap.c, so Slurm's programs refuse to run. The changelog's step 3 can do nothing in the same way.
# Breaks SLURM13, and step 2 of slurm.md's set-up.
. "$(dirname "$0")/../lib.sh"
must cp -a deploy/slurm "$W/share"
build() { must make -C "$W/share" "OUT=$W/farsnap.so" "$@" >"$W/make"; }

# The headers of the Slurm before: these, with an earlier major release's number.
must cp -rL /usr/include/slurm "$W/slurm"
must sed -i -E 's/^(#\s*define\s+SLURM_VERSION_NUMBER\s+).*/\10x150808/' "$W"/slurm/*.h
build "CPPFLAGS=-I$W"
printf 'ClusterName=kestrel\nSlurmctldHost=localhost\n' >"$W/slurm.conf"
echo "required $W/farsnap.so $FARSNAP slurm attach --at $W/at" >"$W/plugstack.conf"
loads() { SLURM_CONF=$W/slurm.conf timeout 20 sbatch --help >"$W/said" 2>&1 && grep -q -e --farsnap-pin "$W/said"; }
! loads || broken "Slurm takes a plug-in that was built for another release"

! control || rm "$W/farsnap.so"
build
loads || bug "make says \"$(grep -o 'is up to date' "$W/make")\", and sbatch: $(head -n 1 "$W/said" | sed "s|$W/||g")"
held "the plug-in was built again, and loads"
