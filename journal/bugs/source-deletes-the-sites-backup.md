# The source deletes the site's backup

Found by the tester of the operator's tools. Each start deleted `backup/` in `source.dir`.

**Cause.** That was the name of a scratch directory, as was `spare`.

**Fix.** They are now `.farsnap-checkpoint` and `.farsnap-spare`.

**Test.** The script.

**Cost.** What a crash of an earlier release left under the old names stays.
