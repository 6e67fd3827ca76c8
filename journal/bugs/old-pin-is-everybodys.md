# A pin from 0.1.0 is everybody's

K34, shown by a tester of Slurm and users. Another user's first `--pin train` joined an old pin, and read a file that had been closed since. Such a pin is now
private. Nothing records who had joined it, so its plain name gives other users an error, and not a second tree, until they run `farsnap pin`. Their views and tied
jobs go on. The test is `control.TestFrozen`.

Script: `e2e/bugs/slurm/old-pin-is-everybodys.sh`.
