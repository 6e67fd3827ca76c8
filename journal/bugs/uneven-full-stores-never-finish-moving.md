# Uneven full stores never finish moving their blocks

**Found** as the cost of [an earlier fix](full-stores-never-finish-moving.md). Script: `e2e/bugs/upgrade/uneven-full-stores-never-finish-moving.sh`.
After an upgrade from c593eaaa, a full store that is due over about 2% more than it has can't take it. Those blocks stay where they are, and their reads take a second hop.

**Cause.** Nothing is evicted for the move.

**Open.** Evicting for it would [lose hydrated files](upgrade-doubles-blocks-and-evicts.md) to save a hop. The blocks go as the stores evict for new reads.
