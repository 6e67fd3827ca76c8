# Advised reads outgrew the agent's memory

The tester under stress found it. With the link cut, 64 jobs that advised of 500 files each took over 900 MiB.

**Cause.** Waiting read-ahead was bounded for each view only.

**Fix.** All views' waiting requests count against half of `cache_size`, and 200 MiB at least. Past that, a thread's third read-ahead fails an earlier one, and that of ended threads is failed too. No program sees that.

**Test.** `TestAdviceIsDroppedWhileAllMountsHaveTooMuch`.

**Cost.** Past the bound, advice is lost. Each live thread can still have two requests.
