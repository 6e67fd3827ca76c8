#!/bin/bash
# A read gives its snapshot's bytes (B3, CHECK2). Under ca881442 a worker's disk has cached a wrong block of d25255d's, and the recheck
# has then mended the stores. The whole site is upgraded, and rechecked again. New jobs on that worker must read the right bytes.
# In the control the worker has no disk cache.
#   FARSNAP_OLD=PATH        d25255d, already built
#   FARSNAP_CA881442=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
wrong_block
must view old 0
upgrade
[ ! -e "$W/release" ] || must mv "$W/release" "$W/earlier"
use_release ca881442 "${FARSNAP_CA881442:-}"
control || { mkdir "$W/cache" && printf "[agent.disk]\ndirs = ['%s']\ncapacity = '200 MB'\n" "$W/cache" >>"$LAB/worker-0.toml"; }
must lab link cut >/dev/null
each start all
timeout -s KILL 30 cat "$W/old/version" >/dev/null 2>&1
sleep 5
must lab link heal >/dev/null
must within 90 sound
[ "$(seen 1)" = 2 ] || broken "the stores weren't mended"

upgrade
each start all
must within 90 sound
verifies() { on catalog-0 verify --contents >"$W/said" 2>&1; }
within 20 verifies || broken "verify: $(cat "$W/said")"
each kill worker-0 && each start worker-0
got=$(seen 0)
[ -n "$got" ] || broken "no job runs: $(last_said)"
[ "$got" = 2 ] || bug "the site is upgraded and \`verify --contents\` passes, but a new job on that worker reads '$got' for '2'"
held "the worker reads the right bytes"
