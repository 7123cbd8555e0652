# The documents of `primakv txn` omitted that it trims an unquoted value

- Found by an independent tester (a model) of the clients. `put row alice<TAB>42<TAB>` stored the value without its last tab, although the help said "the rest of the line".
- Cause: the parser trims each line on purpose, so that invisible white space in an edited file changes no value. `TestParseScript` requires that.
- Decision: the behaviour is unchanged, and the help and `docs/cli.md` now state it. Keeping the white space would silently change the values of existing scripts. A quoted value keeps it.
