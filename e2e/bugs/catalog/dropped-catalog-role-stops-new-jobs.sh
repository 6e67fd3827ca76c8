#!/bin/bash
# One of three nodes is restarted as a store only, without `retire`. It keeps its seat, so one restart of another catalog node stops
# new jobs, though both that are left are up. Breaks CAT16, CAT18. The control retires the node first, as deployment.md says.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
up --source "btrfs:$DATA" --stores 1 --workers 1

# `init` makes a certificate with both roles from the lab's CA.
mkdir -p "$W/deployment/ca"
must cp -a "$LAB"/certs/{ca.crt,ca.key,revoked.crl,issued} "$W/deployment/ca"
host=$(jq -r .state.Host "$LAB/lab.json")
{
	printf '[source]\naddress = "%s:7400"\n[source.btrfs]\nsubvolume = "%s"\n' "$host" "$DATA"
	printf '[destination]\nname = "destination"\nlook_ahead = false\n[[worker]]\nname = "worker"\n'
	for i in 0 1 2; do printf '[[node]]\nname = "catalog-%s"\naddress = "%s:75%s0"\ncatalog = true\nstore = "1 GB"\n' $i "$host" $i; done
} >"$W/sites.toml"
must "$FARSNAP" init "$W/sites.toml" --dir "$W/deployment" >/dev/null 2>&1
if control; then must on catalog-0 retire catalog-2 >/dev/null 2>&1; fi
each kill catalog-2
for kind in crt key; do must cp "$W/deployment/machines/catalog-2/machine.$kind" "$LAB/certs/catalog-2.$kind"; done
sed -i '/^\[node.catalog\]/,/^$/d' "$LAB/catalog-2.toml"
printf "\n[node.store]\ncapacity = '1 GB'\n" >>"$LAB/catalog-2.toml"
background "$FARSNAP" node --config "$LAB/catalog-2.toml" 2>>"$LAB/logs/catalog-2.log"
disown
# The configs stop naming it as a catalog node, as after `init --overwrite`.
address=$(sed -n "/^\[node\]/,/^dir/s/^listen = //p" "$LAB/catalog-2.toml")
sed -i "/^catalogs/s/, $address//" "$LAB"/{worker-0,store-0,catalog-?}.toml
each kill worker-0
each start worker-0
must within 30 eval '[ "$(grep -c "the node is serving" "$LAB/logs/catalog-2.log")" = 2 ]'
starts() { [ -n "$(LIMIT=20 shown 0)" ]; }
# A worker that asks that node is refused, and tries no other, so jobs may fail even now.
within 20 starts || bug "no job started in 20 s, before any restart: $(cat "$W/said")"

each kill catalog-1
each start catalog-1
within "${WAIT:-40}" starts ||
	bug "no job started in ${WAIT:-40} s after the restart: $(cat "$W/said"); $(on worker-0 status --json | jq -r '[.problems[].what] | join("; ")')"
held "a job started after the restart"
