# A later pattern of a kept glob turned into a name

Found while fixing [the first pattern](kept-glob-turns-into-a-name.md). Script: `e2e/bugs/jobs/kept-later-glob-turns-into-a-name.sh`, which is also the test.

Once a directory had a file called `*.csv`, a rule on `**/*.csv` left its other files cold, and still counted as kept.

**The cause.** In each directory, a name that exists was never taken for a pattern.

**The fix.** A later pattern may be meant as a name, as in `*/[id].js`, and the directories that it meets may disagree. So in a rule it matches both ways.

**The cost.** Such a rule may keep a few more files.
