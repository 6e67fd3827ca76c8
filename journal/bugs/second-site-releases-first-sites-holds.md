# Two destinations with one name released each other's holds

Found by a tester of the source's holds. Script: `source-holds/second-site-releases-first-sites-holds.sh`.

Both kept the default `destination.name`, and each call replaced that name's needs. A destination is now its name and its site's id. A second site gets a page of its
own, `NAME-xxxxxxxx`, and both are served. The list beside the holds has the ids too, so a lost ledger doesn't mix them up. A site whose catalog nodes were wiped calls
without an id, which changes nothing at the source, until its stores have given the id back.

I weighed handing the old page to a new id after a pin lifetime of silence. That is just what a second site looks like while the first is cut off, so the old page
stays until `holds retire`, and `status` says so.

Test: `TestASecondSiteUnderOneNameSpeaksOnlyForItself`. Cost: a site that loses all catalog nodes and all stores leaves holds for the operator to retire.
