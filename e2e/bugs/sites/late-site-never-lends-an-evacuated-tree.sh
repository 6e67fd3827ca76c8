#!/bin/bash
# btrfs, two destinations. source.dir is lost while the one with an evacuated pin is down. The source never takes that pin's tree
# back, and says that all is well. When that site later loses its catalog, the job hangs for good. Breaks SRC2, PIN1, CAT8.
# In the control the site is up during the recovery.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 300M
mkdir "$DATA/d"
fill "$DATA/d/f" 4M && cp "$DATA/d/f" "$W/truth"
small_up --source "btrfs:$DATA" --hold-budget 1MB
second_site other
must within 30 head_is 1 worker-b
must on worker-b pin job >/dev/null
fill "$DATA/d/f"
must snap >/dev/null
must within 60 released 1
sleep 12 # The first site reclaims snapshot 1.

control || must stop catalog-b
must lab wipe source
must lab start source
# With both sites up, the source may take its next snapshot at once, and release this one.
must within 40 eval 'is_held 2 || { control && is_held 3; }'
control || start_b catalog-b node
must snap >/dev/null
well() { [ -z "$(problems source)$(problems worker-b)" ]; }
must within 60 well

must stop catalog-b
rm -rf "$LAB/data/catalog-b"
start_b catalog-b node
newest=3
control && newest=$(on source holds --json | jq 'map(.number) | max')
must within 60 head_is "$newest" worker-b
said=$(LIMIT=45 on worker-b run --pin job --at "$W/at" -- cmp "$W/at/d/f" "$W/truth" 2>&1) ||
	bug "the pin lives ($(on worker-b pins --json | jq -c 'map(.name)')), but its job didn't read its file in 45 s: ${said##*$'\n'}; status says: '$(problems worker-b)'"
held "the job read its evacuated file"
