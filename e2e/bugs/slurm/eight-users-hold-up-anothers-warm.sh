#!/bin/bash
# No user stops another, and new jobs on hydrated files go on without the source (CHECK9, CHECK5, SLURM8). With the link cut, eight users have held jobs
# with cold inputs. A ninth user's job, whose input is hydrated, stays held for as long as the outage lasts. The control has seven such users.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 1M /dev/urandom >"$DATA/cold"
head -c 1M /dev/urandom >"$DATA/hydrated"
site
slurm
must on worker-0 warm /hydrated >/dev/null
must lab link cut >/dev/null
for user in 1 2 3 6 7 8 9 $(control || echo 10); do # Debian has these.
	must as "$user" sbatch --quiet --hold --farsnap-warm=cold --wrap true
done
sleep 3
id=$(submit --hold --farsnap-warm=hydrated true)
within 25 in_state "$id" COMPLETED || bug "after 25 s, the job whose input is hydrated is $(as 0 squeue -h -o '%T (%r)' -j "$id")"
held "the job ran"
