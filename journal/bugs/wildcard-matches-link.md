# A wildcard matched a link above the last name

Found by a tester of the source's holds. With `*/snapshot`, a snapshot was adopted through `latest`, and lost when the link moved. Only the last name was checked.
Each name that a wildcard matched now is.

Test: `directory.TestAWildcardSkipsHiddenNamesAndLinksAtAnyLevel`.

Script: `e2e/bugs/source-holds/wildcard-matches-link.sh`.
