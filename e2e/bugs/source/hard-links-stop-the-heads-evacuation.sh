#!/bin/bash
# With `kept_for`, pins are evacuated after half of it, also from the head (DIR5, PIN1). A pin reaches 10 MB, and the stores have 2 GB.
# But one file has 250 names, which all count, so nothing is fetched. The site prunes on time. In the control they are symbolic links.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" && cp "$DATA/file" "$W/expected"
fill "$DATA/reference" 10M
for i in {1..250}; do
	mkdir "$DATA/run-$i"
	if control; then ln -s ../reference "$DATA/run-$i"; else ln "$DATA/reference" "$DATA/run-$i"; fi
done
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
reconfigure source -e "s/^kept_for.*/kept_for = '40s'/" -e "s/^interval.*/interval = '2s'/"
echo 2 >"$DATA/version" && copy 2 && made=$SECONDS
must snap >/dev/null
must view job 0 --pin job

sleep $((made + 42 - SECONDS))
fill "$DATA/file" && copy 3
rm -r "${COPIES:?}/1" "${COPIES:?}/2"
must snap >/dev/null
reads "$W/job/file" "$W/expected" || bug "the site kept its word, and the tree takes $(du -sh "$DATA" | cut -f 1), but a live pin's read gave: $WHY"
held "the pin reads"
