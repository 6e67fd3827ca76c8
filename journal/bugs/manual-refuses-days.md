# The manual said that a duration in days is refused

Found by the tester who followed the manual. Script: `e2e/bugs/operator/manual-refuses-days.sh`, which is also the test.

`config.md` listed `"1d"` among the refused values, and `init` took it. The table was older than days. It now has `"30d"` among the good ones.
