# A read gets no answer after the source has lost its catalog

Found by a developer, when `node.TestTheSourceRecoversItsPlace/no_catalog` failed once in CI, under `-race` on a machine that ran little else. It had passed in the run before.

The source's catalog was wiped, and it recovered and published the next snapshot. A read of a pinned file then had no answer within the read timeout (`recovery_test.go:54`), and the case took six minutes.
No bytes were wrong. The cause is unknown, and no fix was tried. The test is unchanged, so it can fail again. Recovery had lately changed to keep the catalog, and the stores to end a fetch when a copy arrives.

Open.
