# The source's status page kept its first key

Found by a tester of the libraries' use. Script: `operator/sources-page-keeps-the-old-key.sh`, which is also the test.

The page calls the daemon through the operator's client, which loaded its key once. After that key was revoked, the page said that the daemon didn't answer. The client now follows its files.
