# A mapped file with hard links can't be replaced

- **Found by** the tester of the fixes to writable layers.
- **How it shows.** Without `DIR`, `numpy.load` with `mmap_mode="r"` and then `os.replace` over that file gives "Text file busy". ca881442 allowed it.
- **Promise.** A job can write where its user could at the source (docs/writable.md).
- **Cause.** With `index=on`, losing a name copies the file up. `judgeCopyUp` refuses that for the mapping, though no byte changes.
- **Test.** `e2e/bugs/layers/mapped-hard-link-cant-be-replaced.sh`.

Open.
