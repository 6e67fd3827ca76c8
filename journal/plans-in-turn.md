# Plans in turn

**Problem.** Plans shared the source and the stores equally, so all ended together, and no job could start before that.

A catalog node now lets large plans take turns (`meta/plans/line.go`). With six environments of 1.4 GB (`BenchmarkPlans`), the first ended after 6.7 s of 18. Before, five all ended within 0.1 s of each other.
