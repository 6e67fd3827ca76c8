#!/bin/bash
# Nothing is evicted for the blocks that move in an upgrade from c593eaaa (UP4). Full stores make room for the evacuated ones
# by evicting hydrated blocks. The control is full-stores-regroup.
[ -n "${CONTROL:-}" ] || export EVACUATED=1 IDLE=1
exec "$(dirname "$0")/full-stores-regroup.sh"
