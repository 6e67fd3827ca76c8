# A second growth leaves no taker

Found by the tester of the source. A source that had gone back to one machine got `advertise` again, and became a reader.

**Cause.** Its old `machines.json` was still there.

**Fix.** A start alone removes that file.

**Test.** The script.
