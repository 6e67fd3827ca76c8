#!/bin/bash
# As in the script below, but the second job has the first one's pin. Breaks READ6.
exec "$(dirname "$0")/eight-cold-fronts-hold-hydrated-reads.sh" --pin first
