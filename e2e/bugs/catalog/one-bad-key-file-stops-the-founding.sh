#!/bin/bash
# One catalog node is given a new certificate without its key. It goes on with the last good pair, as it should, but etcd reads
# the files itself. When the other two restart, this node must found the cluster and can't, and they wait for it. Breaks CAT5, CAT17.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/daemons.bash"
up --source synthetic:1000 --stores 1 --workers 1 --rtt 1ms
must within 30 all_vote
deployment "$W/deployment" catalog-0
must cert "$W/deployment" issue catalog-0
must cp "$W/deployment/machines/catalog-0/machine.crt" "$LAB/certs/catalog-0.crt"
! control || must cp "$W/deployment/machines/catalog-0/machine.key" "$LAB/certs/catalog-0.key"
sleep 6
must job_starts 30
must all_vote
sleep 2
before=$(problems)

for n in 1 2; do lab kill "catalog-$n"; done
start_catalogs 1 2
job_starts 60 || bug "no job started in 60 s with all three catalog nodes up. Nodes: $(states). Status before the restart: [$before]. Now: [$(problems)]"
held "a job started"
