#!/bin/bash
# A read gives its snapshot's bytes (B3, CHECK2). A job reads a wrong block of d25255d's just after the upgrade, and its worker keeps that on disk. The recheck mends
# the stores, and the agent restarts. New jobs on that worker still read the wrong bytes. In the control the worker has no disk cache.
#   FARSNAP_OLD=PATH   the earlier release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
wrong_block
must view old 0
upgrade
control || { mkdir "$W/cache" && printf "[agent.disk]\ndirs = ['%s']\ncapacity = '200 MB'\n" "$W/cache" >>"$LAB/worker-0.toml"; }
must lab link cut >/dev/null
each start all
timeout -s KILL 30 cat "$W/old/version" >/dev/null 2>&1
sleep 5
must lab link heal >/dev/null
must within 90 sound
must on catalog-0 verify --contents >/dev/null
each kill worker-0 && each start worker-0
[ "$(seen 1)" = 2 ] || broken "the stores weren't mended"
got=$(seen 0)
[ "${got:-2}" = 2 ] || bug "the stores are mended and \`verify --contents\` passes, but a new job on that worker reads '$got' for '2'"
held "both workers read the right bytes"
