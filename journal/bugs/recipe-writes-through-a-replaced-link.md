# The recipe overwrites other files at the source

- **Found by** the tester of the fixes to writable layers.
- **How it shows.** A job replaces the link `input -> raw` with a copy of that directory, and changes the copy. The commands for sending results home then overwrite `raw/table` at the source.
- **Promise.** Results go home to the paths that they had in the view (docs/writable.md).
- **Cause.** The first `rsync` leaves the link, for `--ignore-existing`. The second follows it, for `--no-implied-dirs`.
- **Test.** `e2e/bugs/layers/recipe-writes-through-a-replaced-link.sh`.

Open.
