# `--record` told a hidden name

The tester of writable layers found it. It listed a file's other name, in a directory that the user may not list.

[record-names-another-link](record-names-another-link.md) has the cause, the fix and the test.
