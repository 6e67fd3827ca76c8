# `keep --list` on a worker showed wrong names

Found by the tester of the libraries' limits. Script: `e2e/bugs/keep/keep-lists-a-wrong-name.sh`.

Two rules with names in Latin-1 showed under one name, with U+FFFD in it.

**The cause.** The agent sends its report as JSON, whose strings must be UTF-8.

**The fix.** Such a rule also has `name_bytes`, which `--json` shows too.

**The test.** `TestANameThatIsNotUTF8PassesThroughTheAgent`.

**The cost.** None.
