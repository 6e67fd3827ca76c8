# A dropped worker role stops the site

**Found by** the tester of the operator's tools. Script: `e2e/bugs/operator/dropped-worker-role-stops-the-site.sh`. It came with [the revoking of dropped roles](earlier-certificate-keeps-a-dropped-role.md).
`worker = true` was taken off all nodes. While their files were handed out one by one, cold reads and new jobs stopped.

**Cause.** `init` revoked the certificates in use, so each node that had the new list refused those that hadn't. The other roles go only after `retire`, when the node isn't needed.

**Fix.** `init` doesn't revoke a node's certificate for the worker role alone.

**Test.** `TestANodeThatIsNoLongerAWorkerKeepsItsCertificateInUse`.

**Cost.** That certificate stays valid until the operator runs `farsnap cert revoke --superseded`, as at ca881442.
