# `primakv txn` reported a commit when its writer had died before `begin`

**Found by** an independent tester (a model) of the command line.

**Symptom.** Empty input exited with 0, and printed `"committed": true` with `--json`. A program that buffers its output and is killed leaves exactly that, even if its script starts with `begin`.

**Cause.** Only the line `begin` made the parser require `commit`.

**Fix.** Input with neither `begin` nor an operation is a usage error. Every proper prefix of a script with `begin` and `commit` is now refused.

**Cost.** A pipeline that may produce no operation must enclose its script in `begin` and `commit`.

**Remaining.** A script without `begin` that is cut between two lines, or within an unquoted value, still commits its prefix. That prefix is byte for byte a documented
script, and a pipe reports the same end of input for a writer that has died as for one that has finished. So a parser that refuses it also refuses every
script without `begin`, including the README's.

**Tests.** `TestScriptWhoseWriterDiesBeforeBeginIsRefused` failed before the fix. `testTxn` in `test/e2e` required success for empty input, and now requires it for `begin`, `commit`.
`TestTruncatedScriptWithoutBeginIsRefused` is an expected failure.
