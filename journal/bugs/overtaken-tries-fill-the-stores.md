# Overtaken tries fill the stores

- **Found by** the tester of the fixes to evacuation.
- **How it shows:** a pruned pin has lost a file, and a store is down. Evacuated data grows by 130 bytes for each of the pin's blocks whenever a head overtakes its try.
  After three heads a file that changes has no room, and gives `EIO` once the site has pruned its snapshots. Breaks DIR5, PIN1, and "it first gets one copy of all that it would lose" (docs/stores.md).
- **Cause:** each try labels all blocks afresh. On `ErrOvertaken`, `move` in `internal/meta/evacuate` adds a whole try with a gap to the first copies, and frees no earlier one.
- **Test:** `e2e/bugs/source/overtaken-tries-fill-the-stores.sh`.

Open.
