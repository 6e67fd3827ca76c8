# A restored source that restarts again disowns a restored site

**Found by** the fixer of [the same without a restart](lost-source-disowns-the-site-that-calls-second.md). `source.dir` and one site's catalog node were restored. The source recovered from a second site, and restarted.
It then refused the first, where no job started until `takeover`, against SRC2 and CAT18.

**Cause.** `lostWith` compares what the site's witnesses have seen with the ledger's highest number at the start. The second start had a higher one.

**Fix.** A start that may be a restore writes that number on each destination's page, where it stays until that destination is in step (`noteRestore`, in `source/restored.go`).

**Test.** `e2e/bugs/sites/restored-source-restarts-and-disowns-a-site.sh`.
