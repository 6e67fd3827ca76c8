# Kept paths that overlap count twice

Found by the tester of `keep`. Each path of a rule is counted by itself. No fix was tried.

Open.
