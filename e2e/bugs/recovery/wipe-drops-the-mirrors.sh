#!/bin/bash
# All voters are wiped and started again, while a mirror keeps running. It never enrols again, so no worker uses it, and
# `status` doesn't mention it. Breaks CAT15, CAT18.
#   CONTROL=1   restarts the voters with their disks
. "$(dirname "$0")/../lib.sh"
up --source synthetic:1k --catalogs 1 --mirrors 1 --stores 1 --workers 1 --rtt 2ms
report() { LIMIT=20 on catalog-0 status --json | jq -r "$1"; }
listed() { [ "$(report '[.nodes[] | select(.state == "mirror")] | length')" = 1 ]; }
within 60 listed || broken "the mirror isn't listed"

if control; then must lab kill catalog-0; else must lab wipe catalog-0; fi
must lab start catalog-0
must on worker-0 run --at "$W/at" -- true
within 60 listed || bug "a minute after jobs went on, the site has no mirror, though it runs; status: $(report '[.problems[].what] | join("; ")')"
held "the site still has its mirror"
