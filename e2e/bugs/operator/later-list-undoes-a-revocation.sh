#!/bin/bash
# A worker is revoked. Another is revoked later from an older copy of the deployment's directory, such as a backup. The daemons take
# a list that is no shorter for a newer one, and let the first worker in again without a word. Breaks SEC15.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/daemons.bash"
up --source synthetic:1000 --catalogs 1 --stores 1 --workers 3 --rtt 1ms
deployment "$W/deployment" worker-1 worker-2
must cp -a "$W/deployment" "$W/backup"

# The machine that is to be revoked never gets a list.
must cp "$LAB/certs/revoked.crl" "$W/first.crl"
lab kill worker-1
sed -i "s|^revoked = .*|revoked = '$W/first.crl'|" "$LAB/worker-1.toml"
must lab start worker-1
reads() { LIMIT=8 on worker-1 run --at "$W/at" -- sh -c "find '$W/at' -type f -size +0 | head -1 | xargs -d '\n' cat" 2>/dev/null | wc -c | grep -v '^0$'; }
must reads >/dev/null

must cert "$W/deployment" revoke worker-1
must cp "$W/deployment/ca/revoked.crl" "$LAB/certs/revoked.crl"
sleep 6
! reads || broken "the revoked worker still reads"

from=$W/backup
! control || from=$W/deployment
cert "$from" revoke worker-2 || held "the second revocation was refused"
must cp "$from/ca/revoked.crl" "$LAB/certs/revoked.crl"
sleep 6
must job_starts 30 0
! bytes=$(reads) || bug "the revoked worker-1 started a new job and read $bytes bytes. Status: [$(problems)]." \
	"Warnings in the catalog node's log: $(grep -c -i 'level=\(warn\|error\).*revo' "$LAB/logs/catalog-0.log")"
held "worker-1 stays out"
