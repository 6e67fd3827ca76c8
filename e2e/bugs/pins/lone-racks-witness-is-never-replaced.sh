#!/bin/bash
# One rack has three stores, and two others have one each, so there are three witnesses. The lone stores die, one well after the
# other. Most stores are still up, and new names must go on. The control loses only the first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
up --source synthetic:1000 --catalogs 1 --stores 5 --workers 0
racks=(a a a b c)
for i in 0 1 2 3 4; do
	each kill store-$i
	must sed -i -e '/^rack = /d' -e "/^\[node\]/a rack = '${racks[i]}'" "$LAB/store-$i.toml"
	each start store-$i
done
witnesses_are() { is catalog-0 "[.nodes[] | select(.witness)] | length $1" status; }
must within 120 witnesses_are '== 3'

each kill store-4
must on catalog-0 pin first >/dev/null
within 90 witnesses_are '> 3'
control || each kill store-3
LIMIT=60 on catalog-0 pin second >/dev/null || bug "no new name starts, with three stores of five up"
held "a new name starts"
