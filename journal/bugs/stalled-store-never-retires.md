# A store with a stalled disk never retired

Found by a tester of the stores. Script: `e2e/bugs/stores/stalled-store-never-retires.sh`.

After a replacement was added, `retire` never ended.

**Cause.** The loop that follows the site also saved `stores.json`, and stuck there.

**Fix.** A task of its own saves the file.

**Shown by** only the script, which needs a frozen file system.
