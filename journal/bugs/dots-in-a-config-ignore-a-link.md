# Dots in a config ignore a link

**Found by** a tester of the workers' fixes. A store's config had `dir = '../data/store-0'`. Started with the same file, named through a link to its directory, the store made a new, empty `node.dir` beside the link. Relative paths should start at the file's directory (CONF1).

**Cause.** `Load` (`internal/base/config/load.go`) uses `filepath.Join`, which lets `..` cancel the link's name.

**Script.** `e2e/bugs/operator/dots-in-a-config-ignore-a-link.sh`.

**Fix.** `Load` uses `abspath.Of`. A site that has always named its config through the link has its data at the other place, so if something else exists there, the config is refused, with both paths. The test is `config.TestDotsStartWhereTheFileReallyIs`.

**Cost.** Such a site must write the absolute path when it upgrades.
