# The search for holes wrapped round at the largest size

Found by a tester of the source's answers. Script: `source-answers/largest-size-stalls-btrfs.sh`.

For a file of 2^63-1 bytes, one past its last hole is negative, and the search began again 65,536 times. It now stops at the end of the file.

Test: `TestTheHolesOfAFileOfTheLargestSizeAreListedOnce`.
