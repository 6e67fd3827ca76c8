# A user's pin is taken for a shell's

Found by a tester of the catalog nodes. `farsnap pin shell-model` lapsed at the idle limit, since a shell's pin was told by its prefix. A shell now marks the pin
that it makes. Pins from before that are told by the exact form of a shell's names. The test is `control.TestShellPinsLapseAtTheIdleLimit`.

Script: `e2e/bugs/catalog/users-pin-named-shell-lapses-early.sh`.
