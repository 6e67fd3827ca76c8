# A very deep directory stopped evacuation

Found by a tester of the catalog. Script: `e2e/bugs/catalog/deep-directory-stops-evacuation.sh`.

A change below 70,000 directories failed every pin's move, with "is its own ancestor".

**Cause.** A depth of 65,536 was taken for a loop, in `Finder` and in `Reader.Path`.

**Fix.** Both find a loop by meeting a directory again. `Finder` remembers which subtrees a directory is in, so that many deep files don't each climb. After an error in the shared search each pin does its own.

**Shown by** `evacuate.TestAFileBelowVeryManyDirectoriesIsKept`.
