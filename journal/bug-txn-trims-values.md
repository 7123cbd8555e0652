# `primakv txn` trimmed unquoted values, and committed truncated scripts

- Found by an independent tester (a model) of the clients. `put row alice<TAB>42<TAB>` stored the value without its last tab, although the help said "the rest of the line".
- Cause: the parser trimmed each line on purpose, so that invisible white space in an edited file changes no value.
- First decision: only the documents changed. That still stored another value than the one sent.
- Options: keeping the white space would silently change the values of existing scripts, and trimming silently loses bytes. Refusing loses nothing, and was chosen.
  White space around a quoted, hexadecimal or Base64 value cannot be part of it, and is still ignored.
- A related loss: the end of the input was the commit, so a producer that died committed a prefix of its script. A script that starts with `begin` now needs `commit`.
  Requiring both always would break every existing script. `TestScriptThatStartsWithBeginNeedsCommit` truncates one at every byte.
