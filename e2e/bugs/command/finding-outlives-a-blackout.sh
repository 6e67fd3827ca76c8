#!/bin/bash
# The destination restarts after an audit's finding, while the source is down. Then source.dir is lost.
# A new job on the wrong pin must still get errors.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir -p "$DATA/a/b"
echo 1 | tee "$DATA"/a/b/{edited,right} >/dev/null
command_up 24h
must shows a/b/edited 1
must shows a/b/right 1
echo 2 >"$DATA/a/b/edited"
omit
must on worker-0 pin named >/dev/null
must on source verify --listing >/dev/null
job() { LIMIT=60 plainly on worker-0 run --pin named --at "$W/at" -- cat "$W/at/a/b/$1"; }
refused() { job edited | grep -q 'Input/output error'; }
must within 60 refused

lab kill all
for who in catalog-0 store-{0,1} worker-0; do must lab start "$who"; done
refused || bug "after the restart a job got: $(job edited)"
job right >/dev/null || bug "a right file gave: $(job right)"

rm -rf "${LAB:?}"/data/source/*
must lab start link
must lab start source
must within 60 try_snap
sleep 3 # for the source's next report
refused || bug "after the loss of source.dir a job got: $(job edited)"
held "the catalog node remembered the finding"
