# A kept glob turns into a name

This is the converse of [a kept name that turns into a glob](kept-name-turns-into-a-glob.md). Once a file called `*.csv` appeared, a rule on `d/*.csv` kept only that file, and still counted as kept.

**Fix.** The first name that was a pattern when the rule was made is never looked up.

[Later patterns](kept-later-glob-turns-into-a-name.md) match both ways.
